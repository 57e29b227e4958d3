//! `reshard job resume` and `finish`, which carry models from one job's cluster to the next through an archive.

use std::time::Duration;

use clap::builder::FalseyValueParser;
use futures::future::{join, join_all, try_join_all};
use reshard_archive::{Archive, Entry, Listing, Restore, Resumption};
use reshard_base::{Context, Error, ErrorKind, Result};
use reshard_client::{ArchiveOptions, Selector, Store};
use reshard_wire::{ClusterStatus, ModelSummary};
use tokio::time::{Instant, sleep};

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
    /// Start from the archived versions with these ids, and not from their models' newest
    #[arg(long = "id", env = "RESHARD_JOB_IDS", value_delimiter = ',', value_name = "ID,...")]
    ids: Vec<String>,
    /// What tells this job from others. With --id, a later run of the same job goes on from what the job has archived
    #[arg(long, env = "SLURM_JOB_ID", value_name = "NAME")]
    job: Option<String>,
    /// Leave the older pinned versions in the archive, and go on without their pins
    #[arg(long, env = "RESHARD_JOB_NEWEST_ONLY", value_parser = FalseyValueParser::new())]
    newest_only: bool,
    #[command(flatten)]
    client: Client,
}

/// The exit code of a `finish` that has found no archive, and can't rule one out.
const ARCHIVES_UNKNOWN: u8 = 10;
const CONNECT_AGAIN_AFTER: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct FinishArgs {
    /// The archive that `resume` was given
    #[arg(long, env = "RESHARD_JOB_ARCHIVE", value_name = "s3://BUCKET/PREFIX")]
    archive: Option<String>,
    /// The models that must last there, even if they have lost that setting
    #[arg(long, env = "RESHARD_JOB_MODELS", value_delimiter = ',', value_name = "MODEL,...")]
    models: Vec<String>,
    /// Let the job go on changing its models. What it then changes takes another `finish`
    #[arg(long)]
    keep_open: bool,
    #[command(flatten)]
    client: Client,
}

pub async fn resume(
    ResumeArgs { archive, models, archive_every, mut ids, job, newest_only, client }: ResumeArgs,
) -> Result<()> {
    let (store, bucket) = (connect_within(&client, client.timeout()).await?, Archive::open(&archive)?);
    let listings = try_join_all(models.iter().map(|model| bucket.list(Some(model)))).await?;
    ids.retain(|id| !id.is_empty());
    let job = job.as_deref().filter(|job| !job.is_empty());
    let mut choices = Vec::from_iter(
        listings.iter().map(|listing| ids.iter().position(|id| listing.has_id(id)).map(|at| ids.remove(at))),
    );
    // A job that has archived its own work no longer needs the id's version.
    for (listing, choice) in listings.iter().zip(&mut choices).filter(|(_, choice)| choice.is_none()) {
        for at in 0..ids.len() {
            if let Some(job) = job
                && listing.has_work_of((&ids[at], job)).await?
            {
                *choice = Some(ids.remove(at));
                break;
            }
        }
    }
    if let Some(id) = ids.first() {
        return Err(Error::invalid(format!(
            "the id {id:?} is a model's second, or names no version of these models; `reshard archive ls {archive}` lists them"
        )));
    }
    for ((model, listing), id) in models.iter().zip(listings).zip(choices) {
        match listing.resume(model, (id.as_deref(), job), newest_only).await {
            Err(error) if error.kind == ErrorKind::NotFound => {
                output::complain(format_args!("{model:?} starts with no version: {error}"));
            }
            found => restore_all(&store, model, &listing, found?, &client).await?,
        }
        set_archive(&store, model, &archive, Some(archive_every), client.timeout()).await?;
    }
    Ok(())
}

async fn restore_all(
    store: &Store,
    model: &str,
    listing: &Listing,
    resumption: Resumption,
    client: &Client,
) -> Result<()> {
    let restore = async |Restore { entry, pins, descent }, may_be_there: bool| {
        let from =
            async |entry: Entry| match may_be_there && has(store, model, &entry, client.timeout()).await? {
                true => Ok(entry.manifest.version),
                false => archive::publish((entry, descent.clone()), model, None, client).await,
            };
        let mut outcome = from(entry.clone()).await;
        if outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::Lost) {
            for copy in listing.other_copies(&entry).await {
                if let Ok(version) = from(copy).await {
                    outcome = Ok(version);
                    break;
                }
            }
        }
        let version = outcome?;
        for pin in pins {
            // To set a pin again would make it this job's own change.
            match store.info(model, Selector::Pin(pin.clone()), client.timeout()).await {
                Ok(found) if found.version.number == version => {}
                Err(error) if error.kind != ErrorKind::NotFound => return Err(error),
                _ => {
                    _ = store
                        .set_pin(model, Selector::Number(version), &pin, true, client.bulk_timeout())
                        .await?
                }
            }
        }
        Result::Ok(())
    };
    for pin in resumption.missing_pins {
        output::complain(format_args!(
            "{model:?} starts without the pin {pin:?}, whose version was deleted from the archive"
        ));
    }
    let newest = &resumption.newest.entry;
    let is_latest = async || {
        Result::<_>::Ok(store.latest(model, client.timeout()).await? == Some(newest.manifest.version))
    };
    let has_resumed = is_latest().await? && has(store, model, newest, client.timeout()).await?;
    for older in resumption.pinned {
        let pins = older.pins.clone();
        if has_resumed && !has(store, model, &older.entry, client.timeout()).await? {
            return Err(Error::conflict(format!(
                "{model:?} has resumed without the pins {pins:?}, whose older version would now become the latest; resume on a new cluster, or set RESHARD_JOB_NEWEST_ONLY=1"
            )));
        }
        restore(older, true).await.context(|| {
            format!("cannot restore the pins {pins:?} of {model:?} (RESHARD_JOB_NEWEST_ONLY=1 leaves out older versions)")
        })?;
    }
    let is_latest = is_latest().await?;
    restore(resumption.newest, is_latest).await
}

/// Whether an earlier try has restored this version.
async fn has(
    store: &Store,
    model: &str,
    Entry { version, manifest }: &Entry,
    timeout: Duration,
) -> Result<bool> {
    let found = match store.info(model, Selector::Number(manifest.version), timeout).await {
        Err(error) if error.kind == ErrorKind::NotFound => return Ok(false),
        found => found?,
    };
    let (own, digests) = (&found.version, Vec::from_iter(found.manifest.extents.iter().map(|it| it.digest)));
    Ok((&own.run, own.step, &own.meta) == (&manifest.run, manifest.step, &manifest.meta)
        && version.equals(manifest, own.publish, &digests).await?)
}

async fn set_archive(
    store: &Store,
    model: &str,
    url: &str,
    every: Option<u32>,
    timeout: Duration,
) -> Result<()> {
    let options = ArchiveOptions { url: Some(url.to_owned()), every, ..Default::default() };
    store.configure_with_archive(model, (None, None, None), options, timeout).await.map(drop)
}

/// Returns the exit code. One failure cuts no other upload short.
pub async fn finish(FinishArgs { archive, mut models, keep_open, client }: FinishArgs) -> Result<u8> {
    // A variable that is empty counts as unset.
    let url = archive.unwrap_or_default();
    models.retain(|model| !model.is_empty());
    if url.is_empty() != models.is_empty() {
        return Err(Error::invalid("give --archive together with --models"));
    }
    let (start, timeout) = (Instant::now(), client.bulk_timeout());
    let left = || timeout.saturating_sub(start.elapsed());
    let store =
        if models.is_empty() { client.connect().await } else { connect_within(&client, timeout).await };
    if models.is_empty() {
        match async { finish_if_nothing_lasts(&store.clone()?, keep_open, client.timeout()).await }.await {
            Ok(true) => return Ok(0),
            Ok(false) => {}
            Err(error @ Error { kind: ErrorKind::Timeout | ErrorKind::Unavailable, .. }) => {
                output::complain(format_args!(
                    "no voter that answers knows of an archive, but only a majority can rule one out: {error}"
                ));
                return Ok(ARCHIVES_UNKNOWN);
            }
            Err(error) => return Err(error),
        }
    }
    let (store, url) = (store?, url.trim_end_matches('/'));
    let mut places = Vec::from_iter(models.iter().map(|model| (model.clone(), url.to_owned())));
    if !keep_open && !url.is_empty() {
        // A pin says that a version must last, whether or not the job has named its model.
        let is_at_stake = |it: &ModelSummary| {
            it.archive.is_none()
                && !models.contains(&it.name)
                && it.versions.iter().any(|it| !it.pins.is_empty())
        };
        // Other jobs may resume a model of the same name from `url`, so these must supersede nothing there.
        let pinned = store.models(left()).await?.into_iter().filter(is_at_stake);
        places.extend(pinned.map(|it| (it.name, format!("{url}/unnamed"))));
    }
    let archives = store.status(left()).await?.archives;
    let set_again = async |(model, url): &(String, String)| match archives
        .iter()
        .any(|it| it.model == *model && it.settings.url == *url)
    {
        true => Ok(()),
        false => set_archive(&store, model, url, None, left()).await,
    };
    let settings = join_all(places.iter().map(set_again)).await;
    if !keep_open {
        store.finish_job(left()).await?;
    }
    let status = store.status(left()).await?;
    let complete = async |model: &String| {
        let pushed = push_last(&store, &status, model, left).await;
        let waited = store.wait_archived(model, None, left()).await;
        let status =
            pushed.context(|| format!("cannot archive the last version of {model:?}")).and(waited)?;
        client.format.announce(&status, || archive::describe(&status))
    };
    let uploads = join_all(status.archives.iter().map(|it| complete(&it.model))).await;
    settings.into_iter().chain(uploads).collect::<Result<()>>().map(|()| 0)
}

/// All nodes refuse connections for a moment if they have just been killed, or are being started on kept folders.
async fn connect_within(client: &Client, timeout: Duration) -> Result<Store> {
    let (start, mut is_first) = (Instant::now(), true);
    loop {
        match client.connect().await {
            Err(error @ Error { kind: ErrorKind::Unavailable | ErrorKind::Timeout, .. })
                if start.elapsed() < timeout =>
            {
                if std::mem::take(&mut is_first) {
                    output::complain(format_args!("Waiting for the job's nodes: {error}"));
                }
                sleep(CONNECT_AGAIN_AFTER).await
            }
            connected => return connected,
        }
    }
}

/// Returns whether no model has an archive. Such a job waits only briefly for a catalog that may never come back.
async fn finish_if_nothing_lasts(store: &Store, keep_open: bool, timeout: Duration) -> Result<bool> {
    if !keep_open && !store.has_archives(timeout).await? {
        store.finish_job(timeout).await?;
    }
    Ok(!store.has_archives(timeout).await?)
}

/// Pushes the newest version that isn't lost. That may never be saved, so the newest that is saved doesn't wait for it.
async fn push_last(
    store: &Store,
    status: &ClusterStatus,
    model: &str,
    left: impl Fn() -> Duration,
) -> Result<()> {
    let push_newest_of = async |versions: Vec<u64>| {
        for version in versions.into_iter().rev() {
            match store.archive(model, Selector::Number(version), left()).await {
                Err(Error { kind: ErrorKind::NotFound | ErrorKind::Lost, message, .. }) => {
                    output::complain(format_args!("{message}"))
                }
                pushed => return pushed.map(drop),
            }
        }
        Ok(())
    };
    let is_unsaved =
        |version: &u64| status.unsaved.iter().any(|it| it.model == model && it.version == *version);
    let (unsaved, saved) = store.versions(model, left()).await?.into_iter().partition(is_unsaved);
    let (unsaved, saved) = join(push_newest_of(unsaved), push_newest_of(saved)).await;
    unsaved.and(saved)
}
