//! Repair's last source: the model's archive.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use reshard_plan::Sum;
use reshard_wire::{Durability, Seal, message::ArchivedExtent};

use super::{Repairer, mend::Mending};
use crate::{chains::Part, copy::ExtentCopy, fault::Fault};

impl Repairer {
    /// Gets a state whole from the archive. The caller has anchored it.
    pub(super) async fn copy_archived(
        self: &Arc<Self>,
        extent: &ArchivedExtent,
        durability: Durability,
    ) -> Result<(), Fault> {
        let (id, bytes) = (extent.state.id, self.archiver.download(extent).await?);
        let seal_it = move |_: &Self| {
            (Seal { linear_sum: Some(Sum::of_bytes(&bytes, 0)), ..Seal::of(id, &bytes) }, bytes)
        };
        let (seal, bytes) = self.blocking(seal_it).await;
        if seal.digest() != extent.state.digest {
            return Err(Fault::Absent(format!("the archive has other bytes than were committed for {id}")));
        }
        self.chains.files.check_form_is_known(&bytes)?;
        let mut arrival = self.cache.buffer_for(&seal).await?;
        arrival.buffer.copy_from_slice(&bytes);
        let copy = ExtentCopy::of_whole(seal, arrival.buffer);
        self.keep_mended(copy, arrival.counted, durability, Mending { is_pieced: true, insists: true })
            .await?;
        self.repaired_bytes.fetch_add(bytes.len() as u64, Relaxed);
        tracing::info!("{id} was taken from the archive");
        Ok(())
    }
}
