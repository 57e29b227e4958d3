//! `reshard readers`.

use std::time::Duration;

use reshard_base::Result;
use reshard_wire::Fleet;
use serde_json::{Value, json};

use super::find_model;
use crate::{client::Client, output};

#[derive(clap::Args)]
pub struct ReadersArgs {
    model: String,
    #[command(flatten)]
    client: Client,
}

pub async fn readers(ReadersArgs { model, client }: ReadersArgs) -> Result<()> {
    let store = client.connect().await?;
    let fleet = store.readers(&model, client.timeout()).await?;
    // Readers may open before their model exists. With neither, the name is most likely mistyped.
    if fleet.readers.is_empty() && fleet.newest.is_none() {
        find_model(&store, store.models(client.timeout()).await?, &model)?;
    }
    client.format.print(fleet_json(&fleet), || fleet_text(&fleet))
}

fn fleet_json(fleet: &Fleet) -> Value {
    let readers = fleet.readers.iter().map(|it| {
        json!({ "name": it.name, "host": it.host, "version": it.version, "behind": fleet.lag(it), "state": it.state })
    });
    json!({
        "model": fleet.model,
        "newest": fleet.newest,
        "commit_age_s": fleet.commit_age_s,
        "readers": readers.collect::<Value>(),
    })
}

fn fleet_text(fleet: &Fleet) -> String {
    let newest = fleet.newest.zip(fleet.commit_age_s).map_or("no version yet".into(), |(newest, age_s)| {
        format!(
            "version {newest} was committed {} ago",
            humantime::format_duration(Duration::from_secs(age_s))
        )
    });
    let rows = fleet.readers.iter().map(|reader| {
        let [version, lag] = [reader.version, fleet.lag(reader)].map(output::list);
        [reader.name.clone(), reader.host.clone(), version, lag, reader.state.name().into()]
    });
    let table = output::headed(["READER", "HOST", "VERSION", "BEHIND", "STATE"], rows);
    format!("{newest}; {}\n\n{}", fleet.explain_counts(), if fleet.readers.is_empty() { "" } else { &table })
}
