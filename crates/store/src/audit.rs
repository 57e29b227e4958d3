//! What a store really has, for checkers that don't take its word.

use parking_lot::Mutex;
use reshard_base::{Hash, Result};
use reshard_memory::Budget;
use reshard_proto::{Durability, ExtentId};
use reshard_session::Environment;

use super::{
    Disk, Store,
    file::{Files, Found},
    index::Index,
};

/// What can be read from a disk alone.
#[derive(Default)]
pub struct Audit {
    /// The extents whose bytes it gives whole and right, with their digests.
    pub intact: Vec<(ExtentId, Hash)>,
    /// Each extent that has a delta file, and the extent on which that rests.
    pub parents: Vec<(ExtentId, ExtentId)>,
    /// The extent of each file that is right in itself, whatever it rests on. One with two such files comes twice.
    pub sound_files: Vec<ExtentId>,
}

impl Audit {
    /// Reads every file, and rebuilds every state. Like a store that starts, it deletes spares, so give it a copy of
    /// the disk.
    pub fn of(environment: Environment, disk: Box<dyn Disk>) -> Result<Self> {
        let (files, found) = Files::open(environment, disk, Budget::new("an audit", u64::MAX))?;
        let (mut audit, mut intact) = (Self::default(), Vec::new());
        for found in found {
            if let Found::Named { seal, link: Some(link), .. } = &found {
                audit.parents.push((seal.id, link.parent.id));
            }
            match &found {
                Found::Named { seal, link: None, file, flaw: None } if file.verify(seal).is_ok() => {
                    audit.sound_files.push(seal.id);
                    intact.push(found);
                }
                Found::Named { seal, link: Some(link), file, flaw: None }
                    if file.verify_delta(link).is_ok() =>
                {
                    audit.sound_files.push(seal.id);
                    intact.push(found);
                }
                _ => {}
            }
        }
        let index = Mutex::new(Index::new(intact, 0));
        let states = index.lock().all_states();
        for state in states {
            let routes = index.lock().routes(state);
            let is_intact = routes.iter().any(|chain| {
                let span = 0..chain.head().seal.len as usize;
                chain.deltas.is_empty() || chain.read(&index, |all| all.scan(&files, span, |_, _| {})).is_ok()
            });
            audit.intact.extend(is_intact.then_some((state.id, state.digest)));
        }
        Ok(audit)
    }
}

impl Store {
    /// [`Audit::parents`] for the deltas that are only in memory.
    pub fn parents_in_memory(&self) -> Vec<(ExtentId, ExtentId)> {
        let unsaved = self.copies().into_iter().filter(|copy| !copy.is_on_disk());
        unsaved.filter_map(|copy| Some((copy.seal.id, copy.parent()?.id))).collect()
    }

    /// The sound copies that a crash would take, with their digests.
    pub fn only_in_memory(&self) -> Vec<(ExtentId, Hash)> {
        let index = self.index.lock();
        let chains = index.listed().filter_map(|id| index.chain(index.sound(id).next()?.state()));
        let unsaved =
            chains.filter(|chain| !chain.due_on_disk(Durability::Disk).all(|copy| copy.is_on_disk()));
        unsaved.map(|chain| (chain.head().seal.id, chain.head().digest)).collect()
    }
}
