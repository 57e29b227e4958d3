//! `reshard quota`.

use bytesize::ByteSize;
use reshard_base::{Result, Scope};
use reshard_wire::Quota;
use serde_json::json;

use crate::{client::Client, output};

#[derive(clap::Args)]
pub struct QuotaArgs {
    /// The models that share the quota, as in `credential issue --models` [default: list all quotas]
    #[arg(value_name = "PATTERN,...")]
    models: Option<String>,
    /// The most that their versions may add up to, such as 2TB
    size: Option<ByteSize>,
    /// End their quota
    #[arg(long, requires = "models", conflicts_with = "size")]
    remove: bool,
    #[command(flatten)]
    client: Client,
}

pub async fn quota(QuotaArgs { models, size, remove, client }: QuotaArgs) -> Result<()> {
    let models = models.map_or(Ok(Scope::ALL), |patterns| Scope::of(patterns.split(',')))?;
    let (store, limit_bytes) = (client.connect().await?, size.map(|size| size.as_u64()));
    if limit_bytes.is_none() && !remove {
        let mut quotas = store.quotas(client.timeout()).await?;
        quotas.retain(|quota| models.contains(&quota.models));
        return client.format.print(json!(quotas), || match quotas.is_empty() {
            true => "No quotas.".into(),
            false => Vec::from_iter(quotas.iter().map(describe)).join("\n"),
        });
    }
    store.set_quota(models.clone(), limit_bytes, client.timeout()).await?;
    client.format.announce(json!({ "models": models, "limit_bytes": limit_bytes }), || match limit_bytes {
        Some(bytes) => format!("Set a quota of {} for {models}.", output::size(bytes)),
        None => format!("Removed the quota for {models}."),
    })
}

fn describe(Quota { models, limit_bytes, used_bytes }: &Quota) -> String {
    format!("{} of {} used by {models}", output::size(*used_bytes), output::size(*limit_bytes))
}
