//! Which version is the newest, where several series share a prefix. See `journal/archive-descent.md`.

use futures::{StreamExt, TryStreamExt, stream};
use reshard_base::{ErrorKind, Result};

use crate::{Archived, Entry, Listing};

/// How many series are looked at at a time.
pub(crate) const SERIES_AT_ONCE: usize = 16;

/// The highest version of a series that hasn't been removed.
struct Head {
    entry: Entry,
    /// If it doesn't know its descent: when the series began and ended, by its stores' clocks.
    span_ms: Option<(u64, u64)>,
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

impl Listing {
    fn series(&self) -> impl Iterator<Item = &[Archived]> {
        self.versions.chunk_by(|a, b| a.key.series == b.key.series)
    }

    async fn head(&self, mut series: &[Archived]) -> Result<Option<Head>> {
        while let [earlier @ .., last] = series {
            if !self.is_marked(last, last.key.as_origin())
                && let entry = Entry::read(last).await?
                && !self.is_removed(&entry)
            {
                let mut span_ms = None;
                if entry.manifest.follows.is_none() {
                    let (one, other) = (first_upload_ms(series).await?, entry.manifest.archived_ms);
                    span_ms = Some((one.min(other), one.max(other)));
                }
                return Ok(Some(Head { entry, span_ms }));
            }
            series = earlier;
        }
        Ok(None)
    }

    /// The heads, by origin, and each original before its copies. Only a superseded series may be unreadable.
    async fn heads(&self) -> Result<Vec<Head>> {
        let read: Vec<_> =
            stream::iter(self.series()).map(|it| self.head(it)).buffered(SERIES_AT_ONCE).collect().await;
        let (mut heads, mut unread) = (Vec::new(), Vec::new());
        for (series, head) in self.series().zip(read) {
            match head {
                Ok(head) => heads.extend(head),
                Err(error) => unread.push((series[series.len() - 1].key.as_origin(), error)),
            }
        }
        // A copy that names no origin has no place of its own beside its original.
        heads.retain(|Head { entry: Entry { manifest, .. }, .. }| {
            manifest.origin.is_some() || !manifest.copy_of.as_deref().is_some_and(|id| self.has_id(id))
        });
        heads.sort_by_key(|it| (it.entry.origin(), it.entry.is_copy(), it.entry.manifest.origin));
        // A manifest that may come at the next try may have pins that no copy has.
        unread.retain(|(last, error)| {
            let counts = |it: &Entry| !it.is_copy() || error.kind != ErrorKind::Unavailable;
            !heads.iter().any(|head| counts(&head.entry) && head.entry.supersedes(*last))
        });
        unread.into_iter().next().map_or(Ok(heads), |(_, error)| Err(error))
    }

    pub(crate) async fn read_leaves(&self) -> Result<Vec<Vec<Entry>>> {
        let heads = self.heads().await?;
        // Among the series without a descent, the one with the last commit supersedes those that ended before it began.
        let timed = heads.iter().filter_map(|head| Some((head.entry.manifest.time_ms, head.span_ms?.0)));
        let last_began_ms = timed.max().map(|(_, began_ms)| began_ms);
        let is_leaf = |Head { entry, span_ms }: &Head| {
            let mut others = heads.iter().map(|it| &it.entry).filter(|it| it.origin() != entry.origin());
            span_ms.is_none_or(|(_, ended_ms)| Some(ended_ms) >= last_began_ms)
                && !others.any(|other| entry.names().iter().any(|name| other.supersedes(*name)))
        };
        let versions = heads.chunk_by(|a, b| a.entry.origin() == b.entry.origin());
        let (leaves, others): (Vec<_>, Vec<_>) = versions.partition(|copies| copies.iter().all(is_leaf));
        // Series that contradict each other must not pass for an empty archive.
        let leaves = if leaves.is_empty() { others } else { leaves };
        Ok(leaves.iter().map(|copies| copies.iter().map(|it| it.entry.clone()).collect()).collect())
    }

    /// Where the earlier runs of a job have ended. That is at most one version, unless two ran at once.
    pub(crate) async fn last_of_job(&self, job: &str) -> Result<Vec<Entry>> {
        let is_its = |entry: &Entry| entry.manifest.job.as_deref() == Some(job);
        // Damage to another job's series must not stop this one.
        let its_head = async |series: &[Archived]| {
            for version in series.iter().rev() {
                match Entry::read(version).await {
                    Err(error) if error.kind != ErrorKind::Unavailable => {}
                    Ok(entry) if is_its(&entry) => return self.head(series).await,
                    other => return other.map(|_| None),
                }
            }
            Ok(None)
        };
        let heads: Vec<_> =
            stream::iter(self.series()).map(its_head).buffered(SERIES_AT_ONCE).try_collect().await?;
        let runs = Vec::from_iter(heads.into_iter().flatten().map(|head| head.entry).filter(is_its));
        Ok(runs.iter().filter(|run| !runs.iter().any(|it| it.follows(&run.version))).cloned().collect())
    }
}
