//! `reshard job resume` and `finish`, which carry models from one job's cluster to the next through an archive.

use futures::future::join_all;
use reshard_base::{Context, ErrorKind, Result};
use reshard_client::{ArchiveOptions, Selector};

use crate::{archive, client::Client, output};

#[derive(clap::Args)]
pub struct ResumeArgs {
    /// The archive
    #[arg(long, env = "RESHARD_JOB_ARCHIVE", value_name = "s3://BUCKET/PREFIX")]
    archive: String,
    /// The models that must last
    #[arg(
        long,
        env = "RESHARD_JOB_MODELS",
        required = true,
        value_delimiter = ',',
        value_name = "MODEL,..."
    )]
    models: Vec<String>,
    /// Archive one in N saved versions, besides the pinned ones and the last
    #[arg(long, env = "RESHARD_JOB_ARCHIVE_EVERY", value_name = "N", default_value_t = 1)]
    archive_every: u32,
    #[command(flatten)]
    client: Client,
}

pub async fn resume(ResumeArgs { archive, models, archive_every, client }: ResumeArgs) -> Result<()> {
    let store = client.connect().await?;
    for model in &models {
        match archive::restore_newest(model, &archive, &client).await {
            Err(error) if error.kind == ErrorKind::NotFound => {
                output::complain(format_args!("{model:?} starts with no version: {error}"));
            }
            outcome => outcome?,
        }
        let options = ArchiveOptions { url: Some(archive.clone()), every: Some(archive_every), stop: false };
        store.configure_with_archive(model, (None, None, None), options, client.timeout()).await?;
    }
    Ok(())
}

/// One model's failure doesn't cut another's upload short.
pub async fn finish(client: Client) -> Result<()> {
    let (store, timeout) = (client.connect().await?, client.bulk_timeout());
    let archives = store.status(timeout).await?.archives;
    let complete = async |model: &String| {
        if store.latest(model, timeout).await?.is_some() {
            let archived = store.archive(model, Selector::Latest, timeout).await;
            archived.context(|| format!("cannot archive the last version of {model:?}"))?;
        }
        let status = store.wait_archived(model, None, timeout).await?;
        client.format.announce(&status, || archive::describe(&status))
    };
    join_all(archives.iter().map(|it| complete(&it.model))).await.into_iter().collect()
}
