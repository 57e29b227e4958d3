//! Finding the versions in an archive, and the one that a user means.

use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use reshard_base::{Error, Result};
use reshard_objects::{Bucket, Variables};
use reshard_proto::message::ManifestName;

use crate::{
    Archived,
    names::{Key, manifests_folder},
};

/// How many series are looked at at a time.
const SERIES_AT_ONCE: usize = 16;

/// Which of a model's archived versions is meant.
#[derive(Clone, Debug)]
pub enum Choice {
    /// The one that was committed last.
    Newest,
    /// The only one with this number.
    Number(u64),
    /// The one with this id.
    Id(String),
}

/// A prefix in a bucket, which any number of models and clusters may archive to.
#[derive(Clone)]
pub struct Archive {
    bucket: Bucket,
}

impl Archive {
    /// Takes the endpoint and the credentials from this process's environment. It sends nothing yet.
    pub fn open(url: &str) -> Result<Self> {
        Ok(Self { bucket: Bucket::open(&url.parse()?)? })
    }

    /// The same for a store, which awaits `turn` before each slice of an upload. It gives up on a request soon, since the
    /// leader then reports the failure and tries again.
    pub fn open_paced(
        url: &str,
        turn: impl Fn() -> BoxFuture<'static, ()> + Send + Sync + 'static,
    ) -> Result<Self> {
        let variables = Variables::of_process().or("AWS_MAX_ATTEMPTS", "3");
        Ok(Self { bucket: Bucket::open_with(&url.parse()?, &variables)?.paced(turn) })
    }

    /// The place of a version that the catalog has named.
    pub fn version(&self, name: &ManifestName) -> Archived {
        Archived { bucket: self.bucket.clone(), key: Key::of(name) }
    }

    /// The versions of one model or of all, by model, series and number.
    pub async fn list(&self, model: Option<&str>) -> Result<Vec<Archived>> {
        let objects = self.bucket.list(&manifests_folder(model)).await?;
        let mut keys = Vec::from_iter(objects.iter().filter_map(|object| Key::parse(&object.key)));
        keys.sort();
        Ok(keys.into_iter().map(|key| Archived { bucket: self.bucket.clone(), key }).collect())
    }

    /// The version that `choice` means. It gives `NotFound` only if the archive has none such, and `Conflict` if several fit.
    pub async fn find(&self, model: &str, choice: &Choice) -> Result<Archived> {
        let mut found = self.list(Some(model)).await?;
        let what = match choice {
            Choice::Newest => {
                found = newest(&found).await?;
                "newest version".into()
            }
            Choice::Number(number) => {
                found.retain(|it| it.key.number == *number);
                format!("version {number}")
            }
            Choice::Id(id) => {
                found.retain(|it| it.key.id.to_string() == *id);
                format!("version with the id {id:?}")
            }
        };
        let (url, name) =
            (self.bucket.location(), |it: &Archived| format!("{} (version {})", it.key.id, it.key.number));
        match found.len() {
            0 => Err(Error::not_found(format!(
                "{url} has no {what} of model {model:?}; `reshard archive ls {url}` lists what it has"
            ))),
            1 => Ok(found.remove(0)),
            count => Err(Error::conflict(format!(
                "{count} series in {url} each have a {what} of model {model:?}; choose one with --id: {}",
                Vec::from_iter(found.iter().map(name)).join(", ")
            ))),
        }
    }
}

/// The highest version of a series, and when the series grew.
struct Span {
    last: Archived,
    committed_ms: u64,
    began_ms: u64,
    ended_ms: u64,
}

impl Span {
    async fn of(series: &[Archived]) -> Result<Self> {
        let last = series[series.len() - 1].clone();
        let (lowest, highest) = futures::try_join!(series[0].manifest(), last.manifest())?;
        let (one, other) = (lowest.archived_ms, highest.archived_ms);
        Ok(Self { last, committed_ms: highest.time_ms, began_ms: one.min(other), ended_ms: one.max(other) })
    }
}

/// The version that was committed last, and the highest of each other series that has grown since that version's began.
async fn newest(versions: &[Archived]) -> Result<Vec<Archived>> {
    let all_series = stream::iter(versions.chunk_by(|a, b| a.key.series == b.key.series));
    let spans: Vec<_> = all_series.map(Span::of).buffered(SERIES_AT_ONCE).try_collect().await?;
    let began_ms = spans.iter().max_by_key(|span| span.committed_ms).map(|span| span.began_ms);
    Ok(spans.into_iter().filter(|span| Some(span.ended_ms) >= began_ms).map(|span| span.last).collect())
}
