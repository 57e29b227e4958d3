//! Bringing a chain's base in line with that of its other holders, its *twins*. `journal/equal-bases.md` has the reasons.
//!
//! Only files of one state and one form mend each other block by block. So a store tells of each base that it makes, and
//! now and then of all, and the leader passes that on. The later state wins, and of one state the coded form. The store
//! that has the other makes the same file from its own, as any compaction does: nothing goes until that is read back.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use reshard_wire::{BaseNote, ExtentId};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use crate::{chains::Chains, compactor::Compactor, copy::ExtentCopy, fault::Fault, verifier::Verifier};

/// How often all bases are told of. That makes up for a note that was lost, and for a twin that had no room.
const ROUND_EVERY: Duration = Duration::from_secs(60);
/// The most bases that one heartbeat tells of.
const TOLD_AT_ONCE: usize = 256;
/// The pause after each batch of work, in which a pass may end.
const REST: Duration = Duration::from_secs(1);

/// Tells the other holders of a store's chains what those rest on, and follows what they tell.
pub struct Twins {
    chains: Arc<Chains>,
    compactor: Arc<Compactor>,
    verifier: Arc<Verifier>,
    to_tell: Mutex<BTreeSet<ExtentId>>,
    next_round: Mutex<Instant>,
    /// The twins' bases that this store is to have too, and whether each is coded.
    to_follow: Mutex<BTreeMap<ExtentId, bool>>,
    wake: Notify,
}

impl Twins {
    pub(crate) fn new(chains: Arc<Chains>, compactor: Arc<Compactor>, verifier: Arc<Verifier>) -> Arc<Self> {
        let (to_tell, to_follow, wake) = Default::default();
        Arc::new(Self {
            chains,
            compactor,
            verifier,
            to_tell,
            next_round: Instant::now().into(),
            to_follow,
            wake,
        })
    }

    /// What the next heartbeat tells.
    pub fn take_notes(&self) -> Vec<BaseNote> {
        let (mut to_tell, mut next_round) = (self.to_tell.lock(), self.next_round.lock());
        to_tell.extend(self.compactor.take_new_bases());
        let index = self.chains.index.lock();
        if Instant::now() >= *next_round {
            *next_round = Instant::now() + ROUND_EVERY;
            to_tell.extend(index.all_sound().filter(|copy| copy.link.is_none()).map(|copy| copy.seal.id));
        }
        let bases = BTreeSet::from_iter(std::iter::from_fn(|| to_tell.pop_last()).take(TOLD_AT_ONCE));
        let mut notes = BTreeSet::new();
        for (base, extents) in index.resting_on(&bases) {
            let Some(is_coded) = is_coded(base) else { continue };
            // The versions of a chain may have different holders. The oldest may be deleted by now, and the newest not
            // committed yet.
            let committed = extents.iter().rfind(|id| index.is_confirmed(id.publish)).or(extents.last());
            let named = extents.first().into_iter().chain(committed);
            notes.extend(named.map(|&extent| BaseNote { extent, base: base.seal.id.publish, is_coded }));
        }
        notes.into_iter().collect()
    }

    /// Takes the twins' notes. A twin that is behind is told so.
    pub fn hear(&self, notes: Vec<BaseNote>) {
        for BaseNote { extent, base, is_coded: their_form } in notes {
            let index = self.chains.index.lock();
            let own = index.sound(extent).next().and_then(|copy| index.chain(copy.state())).map(|it| it.base);
            drop(index);
            let theirs = (ExtentId { publish: base, ..extent }, their_form);
            match own.and_then(|own| Some((own.seal.id, is_coded(&own)?))) {
                Some(own) if own == theirs => {}
                Some(own) if own > theirs => _ = self.to_tell.lock().insert(own.0),
                // The extent may have been deleted here meanwhile, and a later one rest on the same states.
                _ => {
                    *self.to_follow.lock().entry(theirs.0).or_default() |= their_form;
                    self.wake.notify_one();
                }
            }
        }
    }

    pub(crate) async fn keep_following(self: Arc<Self>) {
        loop {
            self.wake.notified().await;
            let batch = std::mem::take(&mut *self.to_follow.lock());
            // The newest first, since that may make the others needless.
            for (base, is_coded) in batch.into_iter().rev() {
                // The twin's pass has mostly written it, and this store's is about to, with no further reading.
                if self.verifier.is_in_a_pass(base.publish.group) {
                    *self.to_follow.lock().entry(base).or_default() |= is_coded;
                    self.wake.notify_one();
                } else if let Err(Fault::Failed(error)) = self.compactor.follow(base, is_coded).await {
                    tracing::warn!(%error, "can't make the base {base} that another holder has, and will try again");
                }
            }
            sleep(REST).await;
        }
    }
}

/// The form of its file, if it has one.
fn is_coded(base: &ExtentCopy) -> Option<bool> {
    base.file.get().map(|file| file.form().is_some())
}
