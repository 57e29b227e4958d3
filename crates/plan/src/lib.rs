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

mod apply;
mod arrays;
mod cast;
pub mod changes;
mod class;
mod codec;
mod cut;
mod cutter;
mod declaration;
mod demand;
mod divisor;
mod dtype;
mod gather;
mod kernel;
mod layout;
mod limits;
mod names;
mod outline;
mod overlap;
mod patch;
mod plan;
mod region;
mod replicas;
mod seal;
mod selection;
mod shard;
mod slab;
mod snapshot;
mod stencil;
mod sums;
mod sweep;
mod tiling;
mod transfer;
mod view;

pub use apply::ApplyPlan;
pub use arrays::{Destinations, RawArray, Sources};
pub use changes::{Delta, Lanes};
pub use cutter::Cutter;
pub use declaration::Declaration;
pub use demand::Demand;
pub use dtype::DType;
pub use gather::Gather;
pub use kernel::copy_past_cache;
pub use layout::{ExtentInfo, Layout, TensorInfo};
pub use limits::*;
pub use patch::{PatchPlan, PieceWriter};
pub use plan::{Parcel, Plan};
pub use replicas::ReplicaSums;
pub use shard::Shard;
pub use snapshot::{SnapshotPlan, Updated};
pub use stencil::Stencil;
pub use sums::Sum;
pub use view::View;
