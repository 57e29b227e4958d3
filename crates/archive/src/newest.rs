//! Which version is the newest, where several series share a prefix. See `journal/archive-descent.md`.

use futures::{StreamExt, stream};
use reshard_base::{ErrorKind, Result};

use crate::{Archived, Manifest};

/// How many series are looked at at a time.
const SERIES_AT_ONCE: usize = 16;

/// The highest version of a series.
struct Head {
    version: Archived,
    manifest: Manifest,
    /// If it doesn't know its descent: when the series began and ended, by its stores' clocks.
    span_ms: Option<(u64, u64)>,
}

impl Head {
    async fn of(series: &[Archived]) -> Result<Self> {
        let version = series[series.len() - 1].clone();
        let manifest = version.manifest().await?;
        let mut span_ms = None;
        if manifest.follows.is_none() {
            let (one, other) = (first_upload_ms(series).await?, manifest.archived_ms);
            span_ms = Some((one.min(other), one.max(other)));
        }
        Ok(Self { version, manifest, span_ms })
    }

    fn supersedes(&self, other: &Archived) -> bool {
        let last = self.manifest.follows.as_ref().and_then(|follows| follows.get(&other.series()));
        self.version.key.series != other.key.series && last >= Some(&other.number())
    }
}

/// When the first version whose manifest isn't damaged was archived.
async fn first_upload_ms(series: &[Archived]) -> Result<u64> {
    for version in &series[..series.len() - 1] {
        match version.manifest().await {
            Err(error) if error.kind == ErrorKind::Lost => {}
            manifest => return Ok(manifest?.archived_ms),
        }
    }
    Ok(series[series.len() - 1].manifest().await?.archived_ms)
}

/// Those of the sorted `versions` that no other supersedes. `is_listed` tells whether the archive has a version's id.
pub(crate) async fn leaves(versions: &[Archived], is_listed: impl Fn(&str) -> bool) -> Result<Vec<Archived>> {
    let all_series = Vec::from_iter(versions.chunk_by(|a, b| a.key.series == b.key.series));
    let read: Vec<_> =
        stream::iter(all_series.clone()).map(Head::of).buffered(SERIES_AT_ONCE).collect().await;
    let adds_something = |head: &&Head| !head.manifest.copy_of.as_deref().is_some_and(&is_listed);
    let heads = Vec::from_iter(read.iter().flatten().filter(adds_something));
    let is_superseded = |version| heads.iter().any(|head| head.supersedes(version));
    for (series, head) in all_series.iter().zip(&read) {
        if let Err(error) = head
            && !is_superseded(&series[series.len() - 1])
        {
            return Err(error.clone());
        }
    }
    // Among the series without a descent, the one with the last commit supersedes those that ended before it began.
    let timed = heads.iter().filter_map(|head| Some((head.manifest.time_ms, head.span_ms?.0)));
    let last_began_ms = timed.max().map(|(_, began_ms)| began_ms);
    let is_leaf = |head: &&&Head| {
        head.span_ms.is_none_or(|(_, ended_ms)| Some(ended_ms) >= last_began_ms)
            && !heads.iter().any(|other| other.supersedes(&head.version))
    };
    let leaves = Vec::from_iter(heads.iter().filter(is_leaf).copied());
    // Series that contradict each other must not pass for an empty archive.
    Ok(if leaves.is_empty() { &heads } else { &leaves }.iter().map(|head| head.version.clone()).collect())
}
