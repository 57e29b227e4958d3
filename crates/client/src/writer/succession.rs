//! What a store's new writer takes over from its last one, for the same model and rank.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use reshard_wire::launch::LaunchId;

use super::{fate::Fate, progress::Progress, rank::Rank};

/// What a new launch is to the last one that its store was in. One that continues it is refused if another trainer has
/// taken the model since.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Succession {
    /// It takes the model from whoever has it.
    TakesOver,
    /// It takes the model only from a trainer that had one of these first launches, or from nobody.
    TakesOverFrom(Vec<LaunchId>),
    /// It takes over if the last writer was closed or dropped in good order, and otherwise continues.
    ContinuesUnlessClosed,
    /// It continues, if there is a launch to continue.
    Continues,
    /// It continues the writer that had this [first launch](super::Writer::first_launch), which may be another store's.
    ContinuesFrom(LaunchId),
}

/// Notes that a writer has let go of its model, when it is dropped.
pub(super) struct Grip(pub Option<Arc<Rank>>);

impl Drop for Grip {
    fn drop(&mut self) {
        if let Some(rank) = &self.0 {
            rank.progress.lock().let_go();
        }
    }
}

/// A store's last writers, by model and rank.
#[derive(Default)]
pub(crate) struct LastWriters(Mutex<BTreeMap<(String, u32), Arc<LastWriter>>>);

impl LastWriters {
    pub(super) fn of(&self, model: &str, rank: u32) -> Arc<LastWriter> {
        self.0.lock().entry((model.to_owned(), rank)).or_default().clone()
    }
}

#[derive(Default)]
pub(super) struct LastWriter {
    /// The first of the launches that its own continued, and its progress.
    group: Mutex<Option<(LaunchId, Arc<Mutex<Progress>>)>>,
    publish: Mutex<Weak<Fate>>,
}

impl LastWriter {
    /// The launch that an opening continues. One that takes over forgets it, since that may succeed unheard.
    pub fn begin_opening(&self, succession: &Succession) -> Option<LaunchId> {
        let mut group = self.group.lock();
        group.take_if(|(_, progress)| match succession {
            Succession::TakesOver | Succession::TakesOverFrom(_) => true,
            Succession::ContinuesUnlessClosed => progress.lock().has_ended_well(),
            Succession::Continues | Succession::ContinuesFrom(_) => false,
        });
        match succession {
            Succession::ContinuesFrom(first_launch) => Some(*first_launch),
            _ => group.as_ref().map(|(first_launch, _)| *first_launch),
        }
    }

    pub fn note_group(&self, first_launch: LaunchId, progress: Arc<Mutex<Progress>>) {
        *self.group.lock() = Some((first_launch, progress));
    }

    pub fn publish(&self) -> Option<Arc<Fate>> {
        self.publish.lock().upgrade()
    }

    pub fn note_publish(&self, fate: &Arc<Fate>) {
        let mut publish = self.publish.lock();
        match publish.upgrade() {
            // A writer that is fenced may not know it yet.
            Some(later) if later.group() > fate.group() => return,
            Some(earlier) => earlier.note_overtaken(),
            None => {}
        }
        *publish = Arc::downgrade(fate);
    }
}
