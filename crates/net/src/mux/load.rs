//! What a call moves, which decides its place among the others.

/// The first ranks of large models' patches, and of their whole bytes.
const PATCHES: u8 = 64;
const WHOLE: u8 = 128;
/// All calls for a smaller model go before any for a larger one.
const LARGE_BYTES: u64 = 1 << 24;
/// The patches of a model of this size may keep a connection's core busy, as any large model's whole bytes do.
const HEAVY_PATCHES_BYTES: u64 = 1 << 28;

/// Messages go first, then small models, then patches, and then whole bytes. Within each, the smaller model goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Load {
    pub(super) rank: u8,
}

impl Load {
    /// A call with no payload.
    pub const MESSAGES: Self = Self { rank: 0 };
    /// Whole bytes that no sync waits for, as a repair's.
    pub const BACKGROUND: Self = Self { rank: u8::MAX };

    /// A call for changes to a model of this size.
    pub fn patches(model_bytes: u64) -> Self {
        Self::ranked(PATCHES, model_bytes)
    }

    /// A call for whole bytes of a model of this size.
    pub fn whole(model_bytes: u64) -> Self {
        Self::ranked(WHOLE, model_bytes)
    }

    fn ranked(first: u8, bytes: u64) -> Self {
        Self { rank: bytes.max(1).ilog2() as u8 + if bytes < LARGE_BYTES { 0 } else { first } }
    }

    pub(super) fn is_large(self) -> bool {
        self.rank >= PATCHES
    }

    pub(super) fn is_whole(self) -> bool {
        self.rank >= WHOLE
    }

    pub(super) fn is_heavy(self) -> bool {
        self >= Self::patches(HEAVY_PATCHES_BYTES)
    }
}
