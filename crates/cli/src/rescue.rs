//! `reshard rescue`.

use reshard_base::Result;
use reshard_client::Selector;
use serde_json::json;

use crate::{
    client::{Client, VersionArg},
    runtime,
};

#[derive(clap::Args)]
pub struct RescueArgs {
    /// The model
    model: String,
    #[command(flatten)]
    version: VersionArg,
    #[command(flatten)]
    client: Client,
}

pub async fn rescue(RescueArgs { model, version, client }: RescueArgs) -> Result<()> {
    let store = client.connect().await?;
    store.check_role(reshard_net::Role::Admin)?;
    let old = store
        .info(&model, version.selector().unwrap_or(Selector::Latest), client.timeout())
        .await?
        .version
        .number;
    let version = store.rescue(&model, Selector::Number(old), client.bulk_timeout()).await;
    version.is_ok().then(runtime::finish_despite_signals);
    store.close(client.timeout()).await;
    let version = version?;
    client.format.announce(json!({"model": model, "version": version, "rescued_version": old}), || {
        format!("Published version {old} of {model:?} again as version {version}.")
    })
}
