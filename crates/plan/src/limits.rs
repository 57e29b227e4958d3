//! The bounds on what users, peers and disks may supply.

/// The unit of checksums. Chunk `k` of an extent is its bytes from `k` MiB on.
pub const CHUNK_BYTES: usize = 1 << 20;
/// The longest extent.
pub const MAX_EXTENT_BYTES: usize = 32 << 20;
/// The longest parcel.
pub const MAX_PARCEL_BYTES: usize = 4 << 20;
/// The most dimensions of a tensor.
pub const MAX_DIMS: usize = 8;
/// The longest name of a tensor.
pub const MAX_NAME_BYTES: usize = 1024;
/// The most bytes in all of a model's names together.
pub const MAX_NAMES_BYTES: usize = 512 << 20;
/// The most tensors and aliases in a model.
pub const MAX_TENSORS: usize = 1 << 22;
/// The most shards that one writer or reader gives.
pub const MAX_SHARDS: usize = 1 << 22;
/// The most writer ranks.
pub const MAX_RANKS: u32 = 1 << 16;
/// The most boxes in a layout, counting once those of tensors that are cut and held alike.
pub const MAX_LAYOUT_BOXES: usize = 1 << 25;
/// The most extents in a layout.
pub const MAX_EXTENTS: u64 = 1 << 22;
/// The largest model, and so the largest tensor: 64 TiB.
pub const MAX_MODEL_BYTES: u64 = 1 << 46;
/// The largest declaration, layout or demand once decompressed.
pub const MAX_RECORD_BYTES: usize = 128 << 20;
