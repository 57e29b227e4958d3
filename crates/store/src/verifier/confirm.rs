//! A store's word that it has a version, which is the last thing before a commit.
//!
//! A delta rests on files that may be an hour old, and a disk can spoil those without telling the file system. So the
//! store reads each chain back from the disk, and rebuilds the extent that it vouches for.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use futures::{StreamExt, TryStreamExt, stream};
use reshard_base::{Error, Hash, Result};
use reshard_proto::{Durability, ExtentId, PublishId, chain::State, message::Occasion};
use tokio::time::Instant;

use super::{Check, Verifier};
use crate::{chain::Chain, chains::Part, fault::Fault};

/// How many chains are read back at a time. Each takes a thread, and memory for its deltas.
const CHAINS_AT_ONCE: usize = 4;

impl Verifier {
    /// Checks that it has these extents and all that they rest on, as durably as asked.
    pub async fn confirm(
        self: &Arc<Self>,
        publish: PublishId,
        extents: &[(u32, Hash)],
        durability: Durability,
        occasion: Occasion,
    ) -> Result<()> {
        let now = Instant::now();
        let (since, is_new) = match occasion {
            Occasion::StandIn => return self.confirm_deltas(publish, extents, durability).await,
            Occasion::Publish { closed_for } => (now.checked_sub(closed_for).unwrap_or(now), true),
            Occasion::Revert => (now, false),
        };
        let mut chains = self.vouch_for(publish, extents, durability)?;
        self.look_at(chains.iter().flat_map(Chain::copies).cloned().collect()).await?;
        // A whole extent that this publish has just written and synced rests on nothing.
        chains.retain(|chain| !self.trusts_disk.load(Relaxed) && (!is_new || !chain.deltas.is_empty()));
        let states = Vec::from_iter(chains.into_iter().map(|chain| chain.head().state()));
        let proofs = stream::iter(states).map(|state| self.prove(state, Check::Since(since), occasion));
        proofs.buffer_unordered(CHAINS_AT_ONCE).try_collect::<()>().await?;
        self.vouch_for(publish, extents, durability).map(drop)
    }

    /// Has it confirm without reading anything back, for a disk that finds and mends its own damage.
    pub fn trust_disk(&self) {
        self.trusts_disk.store(true, Relaxed);
    }

    /// The extents' chains, if nothing that this store knows speaks against any.
    fn vouch_for(
        &self,
        publish: PublishId,
        extents: &[(u32, Hash)],
        durability: Durability,
    ) -> Result<Vec<Chain>> {
        self.chains.check_fit()?;
        let vouch = |(index, digest): &(u32, Hash)| {
            let (id, held) = (ExtentId { publish, index: *index }, self.chains.index.lock());
            let chain = held.chain(State { id, digest: *digest }).filter(|_| held.is_listed(id));
            let chain = Some(chain.ok_or_else(|| self.chains.absent(id))?)
                .filter(|chain| chain.is_settled(durability));
            chain.ok_or_else(|| Error::unavailable(format!("store {} can't vouch for {id}", self.chains.id)))
        };
        extents.iter().map(vouch).collect()
    }

    /// Returns once the state has a chain that has passed, or has none left. What is wrong goes into quarantine.
    ///
    /// A publish can go to another store when a read is stuck. A revert can't, so it waits unless the disk hangs.
    async fn prove(self: &Arc<Self>, state: State, check: Check, occasion: Occasion) -> Result<(), Fault> {
        // The leader may ask again before it has its answer. The second proof then finds the files read since the close.
        let _turn = self.proofs.enter(state, 1).await;
        // A damaged base may give way to the longer chain that it had replaced.
        loop {
            let Some(chain) = self.chains.index.lock().chain(state) else { return Ok(()) };
            let passes = move |part: &Self| part.passes(&chain, check);
            let has_passed = match occasion {
                Occasion::Publish { .. } | Occasion::StandIn => self.on_disk(passes).await?,
                Occasion::Revert => self.on_disk_unless(|disk| disk.hangs, passes).await?,
            };
            if has_passed {
                return Ok(());
            }
        }
    }

    /// Whether the chain's files are right, and its newest delta gives the bytes that were sealed.
    fn passes(&self, chain: &Chain, check: Check) -> Result<bool, Fault> {
        let head = chain.head();
        // The files stay in the page cache for the rebuilding, so that the disk gives them only once.
        let passed = self.verify_chain(chain, check).and_then(|is_sound| {
            if is_sound && head.link.is_some() && !head.was_rebuilt.load(Relaxed) {
                let span = 0..head.seal.len as usize;
                chain.read(&self.chains.index, |rebuilder| {
                    rebuilder.scan(&self.chains.files, span, |_, _| {})
                })?;
                head.was_rebuilt.store(true, Relaxed);
            }
            Ok(is_sound)
        });
        chain.copies().for_each(|copy| copy.forget_cache());
        match passed {
            Err(Fault::Damaged(_)) => Ok(false),
            passed => passed,
        }
    }
}
