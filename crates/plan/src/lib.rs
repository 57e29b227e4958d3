//! Boxes, layouts, plans, and the copy and delta kernels. This crate does no I/O.
//!
//! A version's bytes take this path:
//!
//! 1. Each writer rank describes its [`Shard`]s in a [`Declaration`]. [`Layout::seal`] joins them.
//! 2. A [`SnapshotPlan`] copies the rank's arrays into its snapshot, which the layout cuts into extents.
//! 3. Readers' shards make a [`Demand`]. A [`Plan`] cuts what it needs of the extents into [`Parcel`]s,
//!    each of which a store packs by a [`Gather`], and lays them end to end in a staging buffer.
//! 4. An [`ApplyPlan`] copies one reader's [`View`] from that buffer into its arrays.
//!
//! Tensors that are cut and held alike are planned together, as one array with an extra axis. So sizes and
//! times follow tensors + ranks × kinds of tensor, and not tensors × ranks.

#![deny(unsafe_code)]
#![allow(clippy::needless_range_loop, reason = "`kernel::vectors` says why its users index, and don't zip")]

#[forbid(unsafe_code)]
mod apply;
#[forbid(unsafe_code)]
pub mod changes;
#[forbid(unsafe_code)]
mod checksums;
#[forbid(unsafe_code)]
mod class;
#[forbid(unsafe_code)]
mod codec;
#[forbid(unsafe_code)]
mod counts;
#[forbid(unsafe_code)]
mod cut;
#[forbid(unsafe_code)]
mod cutter;
#[forbid(unsafe_code)]
mod declaration;
#[forbid(unsafe_code)]
mod demand;
#[forbid(unsafe_code)]
mod divisor;
#[forbid(unsafe_code)]
mod dtype;
#[forbid(unsafe_code)]
pub mod flat;
#[forbid(unsafe_code)]
pub mod floats;
#[forbid(unsafe_code)]
mod fold;
#[forbid(unsafe_code)]
mod gather;
#[expect(unsafe_code, reason = "it is the one place for that")]
mod kernel;
#[forbid(unsafe_code)]
mod layout;
#[forbid(unsafe_code)]
mod limits;
#[forbid(unsafe_code)]
mod names;
#[forbid(unsafe_code)]
mod outline;
#[forbid(unsafe_code)]
mod overlap;
#[forbid(unsafe_code)]
mod owners;
#[forbid(unsafe_code)]
mod patch;
#[forbid(unsafe_code)]
mod placed;
#[forbid(unsafe_code)]
mod plan;
#[forbid(unsafe_code)]
mod region;
#[forbid(unsafe_code)]
mod replicas;
#[forbid(unsafe_code)]
mod seal;
#[forbid(unsafe_code)]
mod selection;
#[forbid(unsafe_code)]
mod shard;
#[forbid(unsafe_code)]
mod slab;
#[forbid(unsafe_code)]
mod snapshot;
#[forbid(unsafe_code)]
mod sorting;
#[forbid(unsafe_code)]
mod stencil;
#[forbid(unsafe_code)]
mod sums;
#[forbid(unsafe_code)]
mod sweep;
#[forbid(unsafe_code)]
mod tiling;
#[forbid(unsafe_code)]
mod transfer;
#[forbid(unsafe_code)]
mod translation;
#[forbid(unsafe_code)]
mod view;
#[forbid(unsafe_code)]
mod weave;

pub use apply::ApplyPlan;
pub use changes::{Delta, Lanes};
pub use checksums::{Checksums, Summed, chunk_checksum};
pub use counts::{ChangeCounts, count_changed};
pub use cutter::Cutter;
pub use declaration::Declaration;
pub use demand::Demand;
pub use dtype::DType;
pub use gather::Gather;
pub use kernel::{Destinations, DeviceArrays, DeviceSources, RawArray, Sources, copy_past_cache, prefetch};
pub use layout::{ExtentInfo, Layout, TensorInfo};
pub use limits::*;
pub use owners::{Fleet, MAX_OWNED_BYTES, Ownership, Profile, Twins};
pub use patch::{PatchPlan, PieceWriter, PlanId, Summing};
pub use placed::Placed;
pub use plan::{Parcel, Plan};
pub use replicas::ReplicaSums;
pub use shard::Shard;
pub use snapshot::{Load, NonFinite, Screen, SnapshotPlan, Update, Updated};
pub use sorting::{CellSums, Seams, Sorting};
pub use stencil::Stencil;
pub use sums::Sum;
pub use translation::{Excerpt, Translation};
pub use view::View;
pub use weave::{Loom, Weave};
