//! What a store really has, for checkers that don't take its word.

use reshard_base::{Hash, Result};
use reshard_memory::Budget;
use reshard_proto::{ExtentId, salvage::Outline};
use reshard_session::Environment;

use super::{
    Disk, Store,
    file::{Files, Found},
};

/// What can be read from a disk alone.
#[derive(Default)]
pub struct Audit {
    /// The extents whose bytes it gives whole and right, with their digests.
    pub intact: Vec<(ExtentId, Hash)>,
    /// The files whose headers don't say what they hold.
    pub nameless: Vec<Outline>,
}

impl Audit {
    /// Reads every file. Like a store that starts, it deletes spares, so give it a copy of the disk.
    pub fn of(environment: Environment, disk: Box<dyn Disk>) -> Result<Self> {
        let (_, found) = Files::open(environment, disk, Budget::new("an audit", u64::MAX))?;
        let mut audit = Self::default();
        for found in found {
            match found {
                Found::Extent { seal, file } if file.verify(&seal).is_ok() => {
                    audit.intact.push((seal.id, seal.digest()));
                }
                Found::Nameless { file, .. } => audit.nameless.push(file.outline()?),
                _ => {}
            }
        }
        Ok(audit)
    }
}

impl Store {
    /// The sound copies that a crash would take, with their digests.
    pub fn only_in_memory(&self) -> Vec<(ExtentId, Hash)> {
        let unsaved = self.copies().into_iter().filter(|copy| copy.file.get().is_none());
        unsaved.map(|copy| (copy.seal.id, copy.digest)).collect()
    }
}
