//! An extent's seal while the writer has it, and how that is mended if it was damaged in memory.

use parking_lot::Mutex;
use reshard_base::{Error, Hash, Result};
use reshard_plan::Checksums;
use reshard_session::Environment;
use reshard_wire::{ExtentId, Seal};

use super::memory::WholeBytes;

/// The seal of an extent that is on its way.
pub(super) struct Sealed {
    pub id: ExtentId,
    pub len: u32,
    sums: Mutex<Checksums>,
}

impl Sealed {
    pub fn new(id: ExtentId, len: u32, sums: Checksums) -> Self {
        Self { id, len, sums: Mutex::new(sums) }
    }

    pub fn get(&self) -> Seal {
        let Checksums { chunks, linear, .. } = self.sums.lock().clone();
        Seal { id: self.id, len: self.len, sums: chunks, linear_sum: Some(linear) }
    }

    pub fn digest(&self) -> Hash {
        self.get().digest()
    }

    pub fn guard(&self) -> u64 {
        self.sums.lock().guard
    }

    /// Takes the sums again from the snapshot, after a store has found damage.
    ///
    /// The snapshot must still give either the checksums or their guard. If it gives neither, it may be what was damaged,
    /// and the arrays have moved on.
    pub async fn mend(&self, snapshot: &dyn WholeBytes, environment: &Environment) -> Result<()> {
        let pages = snapshot.fetch().await?;
        let again = environment.blocking(move || Checksums::of(pages.memory())).await;
        let mut sums = self.sums.lock();
        if again.chunks != sums.chunks && again.guard != sums.guard {
            return Err(Error::unavailable(format!(
                "the snapshot of {} was damaged in this rank's memory before it was stored",
                self.id
            )));
        }
        *sums = again;
        Ok(())
    }
}
