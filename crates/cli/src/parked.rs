//! `reshard promote` and `reshard discard`: what an operator does with a commit that a forced majority has parked.

use reshard_base::Result;
use reshard_net::Role;
use reshard_wire::PublishId;
use serde_json::json;

use crate::{client::Client, inspect::find_model, output};

#[derive(clap::Args)]
pub struct ParkedArgs {
    /// The model
    model: String,
    /// The parked commit's id, as `reshard ls MODEL` lists it
    #[arg(value_parser = parse_id)]
    id: PublishId,
    #[command(flatten)]
    client: Client,
}

fn parse_id(text: &str) -> Result<PublishId, &'static str> {
    let parse = |(group, sequence): (&str, &str)| {
        Some(PublishId { group: group.parse().ok()?, sequence: sequence.parse().ok()? })
    };
    text.split_once('.')
        .and_then(parse)
        .ok_or("a parked commit's id looks like 7.41; `reshard ls MODEL` lists them")
}

pub async fn promote(ParkedArgs { model, id, client }: ParkedArgs) -> Result<()> {
    let store = client.connect().await?;
    store.check_role(Role::Admin)?;
    let before = find_model(&store, store.models(client.timeout()).await?, &model)?;
    let pins = before.parked.iter().filter(|parked| parked.publish == id).flat_map(|parked| &parked.pins);
    let taken = Vec::from_iter(pins.filter(|pin| before.versions.iter().any(|it| it.pins.contains(pin))));
    let version = store.promote(&model, id, client.bulk_timeout()).await?;
    let json = json!({ "model": model, "version": version, "promoted": id.to_string(), "pins_left": taken });
    client.format.announce(json, || {
        let mut text = format!("Version {version} of {model:?} has the contents of parked commit {id}.");
        if !taken.is_empty() {
            let pins = output::list(&taken);
            text +=
                &format!(" Other versions keep these of its pins, which `reshard pin --move` moves: {pins}.");
        }
        text
    })
}

pub async fn discard(ParkedArgs { model, id, client }: ParkedArgs) -> Result<()> {
    client.connect().await?.discard(&model, id, client.timeout()).await?;
    let json = json!({ "model": model, "discarded": id.to_string() });
    client.format.announce(json, || format!("Deleted parked commit {id} of {model:?}."))
}
