//! Writing the copies that are only in memory to the disk, when a store stops.

use std::{collections::BTreeSet, sync::Arc};

use reshard_base::ErrorKind;

use super::{Compactor, fold::Fold};
use crate::{copy::ExtentCopy, fault::Fault, file::HEADROOM_ONLY};

impl Compactor {
    /// Saves what versions rest on, and the rest in the room that is left. Says whether another try might save more.
    pub(crate) fn save_all(&self) -> bool {
        self.save(|| self.chains.index.lock().committed_copies()) || self.save(|| self.chains.copies())
    }

    fn save(&self, copies: impl Fn() -> Vec<Arc<ExtentCopy>>) -> bool {
        // The headroom is left for the bases that make room.
        if copies()
            .iter()
            .any(|copy| copy.save(&self.chains.files, 0).is_err_and(|it| it.kind == ErrorKind::Full))
        {
            self.fold_onto_the_disk(copies());
        }
        let mut may_pass = false;
        for copy in copies() {
            if let Err(error) = copy.save(&self.chains.files, HEADROOM_ONLY) {
                tracing::warn!(%error, "can't save {}", copy.seal.id);
                may_pass |= error.kind != ErrorKind::Full;
            }
        }
        self.chains.index.lock().touch_all();
        may_pass && !self.chains.files.is_folder_gone()
    }

    /// For copies that don't fit on the disk. Plenty of memory lets chains keep the deltas of deleted versions, and those
    /// come before the live ones.
    fn fold_onto_the_disk(&self, copies: Vec<Arc<ExtentCopy>>) {
        let wanted = BTreeSet::from_iter(copies.into_iter().map(|copy| copy.state()));
        let _turn = self.disk_turn.lock();
        self.chains.index.lock().set_tight(true);
        let heads =
            Vec::from_iter(Fold::for_room(&self.chains.index.lock()).map(|fold| fold.chain.head().state()));
        // A fold keeps its chain's files from being freed, so each is made only when its turn comes.
        for state in heads.into_iter().filter(|state| wanted.contains(state)) {
            let fold = Fold::at(&self.chains.index.lock(), state);
            if let Some(Err(Fault::Failed(error))) = fold.map(|fold| self.fold_on_disk(fold)) {
                tracing::warn!(%error, "can't compact the chain of {}", state.id);
            }
        }
    }
}
