//! Whether a publish's infinities are old, which only the model's newest version can say. See `journal/diverged-steps.md`.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use reshard_base::{Error, ErrorCode, ErrorKind, Result};
use reshard_memory::Memory;
use reshard_plan::Checksums;
use reshard_session::expect;
use reshard_wire::{
    ExtentId, PublishId, Selector,
    message::{CatalogRequest, CatalogResponse, Resolved},
};

use super::{
    commit::Launch,
    fill::{Fetcher, Origin, Purpose},
    memory::{Inlet, WholeBytes},
    rank::Rank,
    sealed::Sealed,
};

/// Unlike `Latest`, this passes over a version that has been removed.
const NEWEST: Selector = Selector::After(0);
/// How many extents are read at a time.
const AT_ONCE: usize = 4;
/// The pause after the stores haven't given an extent.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// An extent that has a weight which isn't finite.
pub(super) struct Suspect {
    pub index: u32,
    pub whole: Arc<dyn WholeBytes>,
    /// The checksums of the snapshot's old bytes, if those had all such weights too.
    pub excused_by: Option<Checksums>,
}

/// What a rank needs to judge its suspects.
#[derive(Clone)]
pub(super) struct Judge {
    pub rank: Arc<Rank>,
    pub launch: Launch,
    pub inlet: Arc<dyn Inlet>,
    /// Whether the caller has found this publish's trained tensors finite.
    pub are_trained_finite: bool,
}

/// One publish's suspects. They are judged before they are sent, and again if a rollback comes before the commit.
pub(super) struct Case {
    judge: Judge,
    suspects: Vec<Suspect>,
    /// The version by which they were last judged, unless the model had none.
    judged_by: Option<PublishId>,
    /// The positions of those that this version has yet to excuse.
    left: Vec<usize>,
}

impl Case {
    pub fn new(judge: Judge, suspects: Vec<Suspect>) -> Self {
        Self { judge, suspects, judged_by: None, left: Vec::new() }
    }

    pub fn judged_by(&self) -> Option<PublishId> {
        self.judged_by
    }

    /// Fails with the code `Diverged` if an infinity is new, and with `Unavailable` if nothing shows that it is old.
    pub async fn judge(&mut self, impatience: impl Future) -> Result<()> {
        let is_judged = tokio::select! {
            biased;
            is_judged = self.insist() => is_judged?,
            _ = impatience => false,
        };
        if is_judged {
            return Ok(());
        }
        let suspect = &self.suspects[self.left.first().copied().unwrap_or(0)];
        let name = self.judge.screen(suspect, None).await?.unwrap_or_default();
        Err(Error::unavailable(format!(
            "a weight is infinite in tensor {name:?}, and the stores don't give the model's newest version, which would \
             show whether it was finite, so this step isn't published; make a new Publisher once `reshard status` shows \
             that version as readable, or give it `allow_nonfinite=True` if the model is meant to have such values"
        )))
    }

    /// Tries until each suspect is excused. It gives false if one needs a version that is lost.
    async fn insist(&mut self) -> Result<bool> {
        loop {
            // A first version may have any infinity.
            let Some(newest) = self.judge.newest().await? else {
                self.judged_by = None;
                return Ok(true);
            };
            if self.judged_by.replace(newest.version.publish) != Some(newest.version.publish) {
                self.left = (0..self.suspects.len()).collect();
            }
            let (judge, number) = (&self.judge, Selector::Number(newest.version.number));
            let fetcher = Fetcher::new(judge.rank.clone(), &judge.launch.model);
            let origin = Origin::new(judge.rank.clone(), judge.launch.clone(), number);
            let mut tries = Vec::new();
            for at in self.left.clone() {
                let tried = judge.excuse(&self.suspects[at], &newest, (&origin, &fetcher));
                tries.push(async move { (at, tried.await) });
            }
            let (mut tries, mut is_lost) = (stream::iter(tries).buffer_unordered(AT_ONCE), false);
            while let Some((at, tried)) = tries.next().await {
                match tried {
                    Ok(()) => self.left.retain(|other| *other != at),
                    Err(error) if error.code == ErrorCode::Diverged => return Err(error),
                    Err(error) => is_lost |= error.kind == ErrorKind::Lost,
                }
            }
            if self.left.is_empty() || is_lost {
                return Ok(!is_lost);
            }
            tokio::time::sleep(ASK_AGAIN_AFTER).await;
        }
    }
}

impl Judge {
    /// Asks the catalog, since a revert or a removal tells no writer.
    async fn newest(&self) -> Result<Option<Resolved>> {
        let request = CatalogRequest::Info { model: self.launch.model.clone(), selector: NEWEST };
        match self.rank.session.call(&request).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
            response => expect!(response?, CatalogResponse::Resolved(resolved) => Some(resolved)),
        }
    }

    async fn excuse(
        &self,
        suspect: &Suspect,
        newest: &Resolved,
        (origin, fetcher): (&Origin, &Fetcher),
    ) -> Result<()> {
        let (Resolved { version, manifest, .. }, layout, index) = (newest, &self.rank.layout, suspect.index);
        let (id, len) = (ExtentId { publish: version.publish, index }, layout.extent(index).len);
        let old_digest = suspect.excused_by.clone().map(|sums| Sealed::new(id, len as u32, sums).digest());
        let newest_digest = manifest.extents.get(index as usize).map(|entry| entry.digest);
        if version.layout == layout.hash() && old_digest.is_some() && old_digest == newest_digest {
            return Ok(());
        }
        let old = match origin.read(fetcher, index, Memory::private(len as usize)?, Purpose::Judging).await {
            // No reader can get that version either. The snapshot judges in its place, or else the rule for a first version.
            Err(error)
                if error.kind == ErrorKind::Lost && (old_digest.is_some() || self.are_trained_finite) =>
            {
                None
            }
            read => Some(read?.0),
        };
        self.screen(suspect, old).await.map(drop)
    }

    async fn screen(&self, suspect: &Suspect, old: Option<Memory>) -> Result<Option<String>> {
        let (inlet, index, new) = (self.inlet.clone(), suspect.index, suspect.whole.fetch().await?);
        self.rank
            .session
            .environment
            .blocking(move || inlet.screen(index, old.as_deref(), new.memory()))
            .await
    }
}
