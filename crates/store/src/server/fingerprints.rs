//! Telling a reader what its pieces must hash to, so that it needn't pull those that it has.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use reshard_base::{Hash, Result, encode};
use reshard_plan::Stencil;
use reshard_proto::message::{Fingerprint, ParcelName, Patch};
use reshard_source::{Parcel, check_stencils};
use tokio::sync::OnceCell;

use super::Server;
use crate::copy::ExtentCopy;

/// How many answers are remembered, in about 20 MB. Every replica of an engine asks for the same.
const ANSWERS_KEPT: usize = 1 << 16;

/// By the hash of an extent's digest and some stencils.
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

impl Server {
    pub(super) async fn fingerprints(
        &self,
        copy: &Arc<ExtentCopy>,
        name: ParcelName,
        stencils: Arc<[Stencil]>,
    ) -> Result<Parcel> {
        check_stencils(&stencils, copy.seal.len.into())?;
        let cell = self.fingerprints.cell(Hash::of(&encode(&(copy.digest, &stencils))));
        let work_out = async || {
            let permit = self.workshop.reading_turn().await;
            let extent = self.cache.read_whole(copy).await?;
            let hash = move || {
                let (_permit, mut piece) = (permit, Vec::new());
                Vec::from_iter(stencils.iter().map(|stencil| {
                    piece.resize(stencil.bytes() as usize, 0);
                    stencil.pack_window(&extent, 0, &mut piece);
                    Patch::Whole(Fingerprint::of(stencil, &piece).encode())
                }))
            };
            Result::<_>::Ok(self.chains.environment.blocking(hash).await)
        };
        Ok(Parcel::of_patches(name, None, cell.get_or_try_init(work_out).await?))
    }
}
