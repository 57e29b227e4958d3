//! Seeing that files are still there as they were written, without reading them.
//!
//! Asking the file system about a file costs microseconds, and finds one that is gone, cut short, replaced or written
//! to. What the disk spoils in silence is left to the scrub, and to [`super::confirm`].

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use reshard_wire::chain::State;
use tokio::time::sleep;

use super::Verifier;
use crate::{chain::Chain, chains::Part, copy::ExtentCopy, fault::Fault};

/// How often every file is looked at, so that repair and the status hear of a loss even if nothing is published.
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// A file that the disk has refused to delete is tried again once in this many looks.
const LOOKS_PER_DELETION: usize = 12;

impl Verifier {
    /// Looks at the files of a state's chain, so that one which is gone is fetched again before a delta comes on top.
    /// Those of an earlier release get their parity now.
    pub(crate) async fn look_at_chain(self: &Arc<Self>, state: State) -> Result<(), Fault> {
        let copies = self.chains.index.lock().chain(state).iter().flat_map(Chain::copies).cloned().collect();
        self.look_at(copies).await?;
        self.add_parity(state).await
    }

    pub(crate) async fn watch_files(self: Arc<Self>) {
        for round in 0.. {
            sleep(LOOK_EVERY).await;
            // A disk that doesn't answer, or fails, is reported by its own watch.
            _ = self.look_at(self.chains.copies()).await;
            _ = self.touch_a_file(round).await;
            self.retry_unread().await;
            if round % LOOKS_PER_DELETION == 0 && self.chains.files.health.failure().is_none() {
                self.blocking(|part| part.chains.files.retry_deletions()).await;
            }
        }
    }

    /// Finds a disk that has died while the store has nothing to write or to read.
    async fn touch_a_file(self: &Arc<Self>, round: usize) -> Result<(), Fault> {
        let mut copies = self.chains.copies();
        copies.retain(|copy| copy.is_on_disk());
        let Some(place) = round.checked_rem(copies.len()) else { return Ok(()) };
        let copy = copies.swap_remove(place);
        drop(copies);
        self.touch(copy).await
    }

    pub(super) async fn touch(self: &Arc<Self>, copy: Arc<ExtentCopy>) -> Result<(), Fault> {
        self.on_disk(move |part| copy.with_file(&part.chains.index, |file| file.touch())).await
    }

    /// Tries again to list the folder and to read the headers, where the disk gave an error at the start.
    pub(crate) async fn retry_unread(self: &Arc<Self>) {
        if self.chains.files.may_hide_files() {
            let list = |part: &Self| {
                part.chains.files.adopt_hidden(|found| part.chains.index.lock().adopt_late(found))
            };
            // This waits for a disk that hangs, since two listings at once could both take charge of a file.
            _ = self.blocking(list).await;
            if !self.chains.files.may_hide_files() {
                self.chains.index.lock().note_listed();
            }
        }
        let files = self.chains.index.lock().nameless();
        for unread in files.into_iter().filter(|file| file.is_unread) {
            let retry = move |part: &Self| {
                let found = part.chains.files.adopt(unread.file.path().to_owned())?;
                part.chains.index.lock().adopt_again(&unread, found);
                Ok(())
            };
            // The file stays in quarantine, which has been reported.
            _ = self.on_disk(retry).await;
        }
    }

    /// Looks at the files of the copies that count as checked, and reads back those that have changed. One that is
    /// gone or wrong goes into quarantine.
    pub(crate) async fn look_at(self: &Arc<Self>, mut copies: Vec<Arc<ExtentCopy>>) -> Result<(), Fault> {
        copies.retain(|copy| copy.is_on_disk() && copy.checked.load(Relaxed));
        if copies.is_empty() {
            return Ok(());
        }
        self.on_disk(move |part| copies.iter().try_for_each(|copy| part.look_at_one(copy))).await
    }

    fn look_at_one(&self, copy: &Arc<ExtentCopy>) -> Result<(), Fault> {
        let has_changed = copy.with_file(&self.chains.index, |file| file.has_changed());
        match has_changed.and_then(|has_changed| if has_changed { self.verify(copy) } else { Ok(()) }) {
            Err(Fault::Damaged(_)) => Ok(()),
            result => result,
        }
    }
}
