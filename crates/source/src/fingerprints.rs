//! Telling a reader what its pieces must hash to, so that it needn't pull those that it has.

use std::{collections::BTreeMap, ops::Deref, sync::Arc};

use parking_lot::Mutex;
use reshard_base::{Hash, Result, encode};
use reshard_plan::Stencil;
use reshard_wire::message::{Fingerprint, ParcelName, Patch};
use tokio::sync::OnceCell;

use crate::{Parcel, Workshop};

/// How many answers are remembered, in about 20 MB. Every replica of an engine asks for the same.
const ANSWERS_KEPT: usize = 1 << 16;

/// By the hash of a state and some stencils. The digest alone would let one scope ask for another's answers.
#[derive(Default)]
pub(super) struct Fingerprints(Mutex<BTreeMap<Hash, Arc<OnceCell<Vec<Patch>>>>>);

impl Fingerprints {
    fn cell(&self, key: Hash) -> Arc<OnceCell<Vec<Patch>>> {
        let mut answers = self.0.lock();
        if answers.len() == ANSWERS_KEPT {
            answers.clear();
        }
        answers.entry(key).or_default().clone()
    }
}

impl Workshop {
    /// The fingerprints of some pieces of this state of an extent. It awaits `extent` only if it doesn't remember
    /// them, and hashes it before it calls `check`. The caller has checked the stencils.
    pub async fn fingerprints<E: Deref<Target = [u8]> + Send + 'static>(
        &self,
        state: reshard_wire::chain::State,
        extent: impl Future<Output = Result<E>>,
        check: impl FnOnce(&E) -> Result<()> + Send + 'static,
        name: ParcelName,
        stencils: Arc<[Stencil]>,
    ) -> Result<Parcel> {
        let cell = self.fingerprints.cell(Hash::of(&encode(&(state, &stencils))));
        let work_out = || async move {
            let permit = self.reading_turn().await;
            let extent = extent.await?;
            let hash = move || {
                let (_permit, mut piece) = (permit, Vec::new());
                let hashes = Vec::from_iter(stencils.iter().map(|stencil| {
                    piece.resize(stencil.bytes() as usize, 0);
                    stencil.pack_window(&extent, 0, &mut piece);
                    Patch::Whole(Fingerprint::of(stencil, &piece).encode())
                }));
                check(&extent).map(|()| hashes)
            };
            self.environment.blocking(hash).await
        };
        Ok(Parcel::of_patches(name, None, cell.get_or_try_init(work_out).await?))
    }
}
