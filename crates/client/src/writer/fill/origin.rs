//! Filling from a version in another layout. The rank cuts that version its own way, and gives the stores the result as the
//! *origin* of its chains, on which the first publish then puts deltas. See `journal/origins.md`.

use std::sync::Arc;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use reshard_base::{Error, ErrorKind, Result, timing::PEER_PATIENCE};
use reshard_memory::Memory;
use reshard_plan::{Checksums, Translation};
use reshard_wire::{
    ExtentId, Footprint, PublishId, Selector,
    message::{CatalogRequest, CatalogResponse},
};
use tokio::sync::OnceCell;

use super::fetch::Fetcher;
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

/// What a version's bytes are wanted for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::writer) enum Purpose {
    Deltas,
    /// To tell whether an infinity is new. No weight is finite then in a tensor that the version lacks.
    Judging,
}

/// A version, cut as the rank's extents. For deltas, that is the rank's part of its group's origin.
pub(in crate::writer) struct Origin {
    rank: Arc<Rank>,
    launch: Launch,
    /// The version that it is made of.
    version: Selector,
    source: OnceCell<Result<(Info, Arc<Translation>)>>,
}

impl Origin {
    pub fn new(rank: Arc<Rank>, launch: Launch, version: Selector) -> Self {
        Self { rank, launch, version, source: OnceCell::new() }
    }

    async fn info(&self) -> Result<Info> {
        self.launch.store.info(&self.launch.model, self.version.clone(), PEER_PATIENCE).await
    }

    async fn source(&self) -> Result<&(Info, Arc<Translation>)> {
        let find = async || {
            let info = self.info().await?;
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
            let extent = ExtentId { publish: info.version.publish, index: parcel.extent };
            let read = fetcher.packed(info, parcel.extent, plan.gather(number), out);
            parcels.push(read.or_else(async move |error| match purpose {
                Purpose::Deltas => Err(error),
                Purpose::Judging => self.explain(extent, error).await,
            }));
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

    /// Fails with `Lost` if the extent that no store gave is lost for good, and otherwise with `error`.
    async fn explain(&self, extent: ExtentId, error: Error) -> Result<()> {
        let is_lost =
            self.rank.session.call(&CatalogRequest::IsLost(extent)).await? == CatalogResponse::Lost(true);
        // A version that has just been deleted counts as lost too, and another has taken its place.
        let is_listed = is_lost && self.info().await?.version.publish == extent.publish;
        Err(if is_listed { Error::new(ErrorKind::Lost, "the newest version is lost") } else { error })
    }

    /// Gives the work that puts an extent on two stores, and makes it the parent of the first publish's.
    pub async fn store(
        &self,
        index: u32,
        pages: Arc<Pages>,
        sums: Checksums,
    ) -> Result<impl Future<Output = Result<()>> + use<>> {
        let (rank, version) = (self.rank.clone(), self.source().await?.0.version.publish);
        let (whole, footprint) = (Arc::new(pages), Footprint::default());
        let packed = Packed { index, whole, sums, difference: Difference::Whole, footprint };
        let extent = Extent::new(rank.clone(), PublishId::origin(rank.group, version), packed);
        Ok(async move {
            let parent = extent.store_as_parent().await?;
            rank.outlook.lock().begin_chain(index, parent);
            Ok(())
        })
    }
}
