//! What a store really has, for checkers that don't take its word.

use std::sync::Arc;

use parking_lot::Mutex;
use reshard_base::{Hash, Result, checksum};
use reshard_memory::Budget;
use reshard_session::Environment;
use reshard_wire::{ExtentId, chain::State};

use super::{
    Disk, Store,
    chain::Chain,
    copy::ExtentCopy,
    file::{Files, Found, Wanted},
    index::Index,
};

/// What can be read from a disk alone.
#[derive(Default)]
pub struct Audit {
    /// The extents whose bytes it gives whole and right, if only with the help of parity, with their digests.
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
            let Found::Named { seal, link, file, flaw: None } = &found else { continue };
            let is_right = match link {
                Some(link) => file.read_scraps(link).is_ok_and(|scraps| checksum(&scraps.bytes) == link.sum),
                None => file.read_mending(seal, file.form(), 0, &mut vec![0; seal.len as usize]).is_ok(),
            };
            if is_right {
                audit.sound_files.push(seal.id);
                intact.push(found);
            }
        }
        let index = Mutex::new(Index::new(intact, false, 0));
        let states = index.lock().all_states();
        for state in states {
            let routes = index.lock().routes(state);
            let is_intact =
                routes.iter().any(|chain| chain.deltas.is_empty() || gives_all(chain, &index, &files));
            audit.intact.extend(is_intact.then_some((state.id, state.digest)));
        }
        Ok(audit)
    }
}

impl Store {
    /// [`Audit::parents`] for the deltas that are only in memory.
    pub fn parents_in_memory(&self) -> Vec<(ExtentId, ExtentId)> {
        let unsaved = self.chains.copies().into_iter().filter(|copy| !copy.is_on_disk());
        unsaved.filter_map(|copy| Some((copy.seal.id, copy.parent()?.id))).collect()
    }

    /// The copies that a crash would take, with their digests. One that rests on a file in quarantine counts if its
    /// bytes can be had all the same. One that rests on a file which isn't among the `sound_files` doesn't, even if
    /// the store has yet to find that out.
    pub fn only_in_memory(&self, sound_files: &[ExtentId]) -> Vec<(ExtentId, Hash)> {
        let index = self.chains.index.lock();
        // What the reading finds is kept from the store.
        let scratch = Mutex::new(Index::new(Vec::new(), false, 0));
        let is_unsaved = |chain: &Chain| !chain.copies().all(|copy| copy.is_on_disk());
        let is_right = |copy: &Arc<ExtentCopy>| !copy.is_on_disk() || sound_files.contains(&copy.seal.id);
        let has_it = |state: &State| match index.chain(*state) {
            Some(chain) => is_unsaved(&chain) && chain.copies().all(is_right),
            None => index
                .routes(*state)
                .iter()
                .any(|chain| is_unsaved(chain) && gives_all(chain, &scratch, &self.chains.files)),
        };
        let states = index.listed().filter_map(|id| Some(index.sound(id).next()?.state()));
        states.filter(has_it).map(|state| (state.id, state.digest)).collect()
    }
}

fn gives_all(chain: &Chain, index: &Mutex<Index>, files: &Files) -> bool {
    chain
        .read(index, Wanted::Again, |all| all.scan(files, 0..chain.head().seal.len as usize, |_, _| {}))
        .is_ok()
}
