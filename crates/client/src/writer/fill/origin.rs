//! Filling from a version in another layout. The rank cuts that version its own way, and gives the stores the result as the
//! *origin* of its chains, on which the first publish then puts deltas. See `journal/origins.md`.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use reshard_base::{Error, Result, timing::PEER_PATIENCE};
use reshard_memory::Memory;
use reshard_plan::{Checksums, Translation};
use reshard_wire::{Footprint, PublishId, Selector};
use tokio::sync::OnceCell;

use super::{Purpose, fetch::Fetcher};
use crate::{
    Info,
    writer::{
        commit::Launch,
        extent::Extent,
        memory::pages::Pages,
        packed::{Difference, Packed},
        rank::Rank,
    },
};

/// How many of the parcels that make one extent are fetched at a time. After an import there is one for each tensor.
const PARCELS_AT_ONCE: usize = 4;
/// These bytes are a NaN in every dtype that has infinities.
const NOT_FINITE: u8 = 0xff;

/// A rank's part of its group's origin.
pub(super) struct Origin {
    rank: Arc<Rank>,
    launch: Launch,
    /// The version that it is made of.
    number: u64,
    source: OnceCell<Result<(Info, Arc<Translation>)>>,
}

impl Origin {
    pub fn new(rank: Arc<Rank>, launch: Launch, number: u64) -> Self {
        Self { rank, launch, number, source: OnceCell::new() }
    }

    async fn source(&self) -> Result<&(Info, Arc<Translation>)> {
        let find = async || {
            let Launch { store, model, .. } = &self.launch;
            let info = store.info(model, Selector::Number(self.number), PEER_PATIENCE).await?;
            let (old, new) = (info.layout.clone(), self.rank.layout.clone());
            Ok((info, self.rank.session.environment.blocking(|| Translation::new(old, new).into()).await))
        };
        self.source.get_or_init(find).await.as_ref().map_err(Error::clone)
    }

    /// Reads what the version has of one of the rank's extents, and tells whether it has all the tensors there.
    pub async fn read(
        &self,
        fetcher: &Fetcher,
        index: u32,
        mut out: Memory,
        purpose: Purpose,
    ) -> Result<(Memory, bool)> {
        let (environment, (info, translation)) = (&self.rank.session.environment, self.source().await?);
        let (planner, translation) = (translation.clone(), translation.clone());
        let plan = move || {
            let excerpt = planner.extent(index);
            planner.plan(&excerpt).map(|plan| (excerpt, plan))
        };
        let (excerpt, plan) = environment.blocking(plan).await?;
        if purpose == Purpose::Deltas && plan.bytes() < out.len().div_ceil(2) as u64 {
            return Err(Error::not_found("most of the extent is of tensors that the newest version lacks"));
        }
        let mut staged = Memory::private(plan.bytes() as usize)?;
        let (mut unfilled, mut parcels) = (&mut staged[..], Vec::new());
        for number in 0..plan.parcel_count() {
            let parcel = plan.parcel(number);
            let out = unfilled.split_off_mut(..parcel.len as usize).expect("parcels tile the buffer");
            parcels.push(fetcher.packed(info, parcel.extent, plan.gather(number), out));
        }
        stream::iter(parcels).buffer_unordered(PARCELS_AT_ONCE).try_collect::<()>().await?;
        let fill = move || {
            translation.fill(&excerpt, (&plan, &staged), &mut out)?;
            if purpose == Purpose::Judging {
                excerpt.lacking().iter().for_each(|bytes| out[bytes.clone()].fill(NOT_FINITE));
            }
            Ok((out, excerpt.lacking().is_empty()))
        };
        environment.blocking(fill).await
    }

    /// Gives the work that puts an extent on two stores, and makes it the parent of the first publish's.
    pub async fn store(
        &self,
        index: u32,
        pages: Arc<Pages>,
        sums: Checksums,
    ) -> Result<impl Future<Output = Result<()>> + use<>> {
        let (rank, version) = (self.rank.clone(), self.source().await?.0.version.publish);
        let (whole, footprint) = (Box::new(pages), Footprint::default());
        let packed = Packed { index, whole, sums, difference: Difference::Whole, footprint };
        let extent = Extent::new(rank.clone(), PublishId::origin(rank.group, version), packed);
        Ok(async move {
            let parent = extent.store_as_parent().await?;
            rank.outlook.lock().begin_chain(index, parent);
            Ok(())
        })
    }
}
