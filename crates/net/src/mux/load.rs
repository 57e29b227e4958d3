//! What a call moves, which decides its place among the others.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Calls give way for this long after a more urgent one, since a link's queue must be short before the next one comes.
pub(super) const GIVES_WAY_FOR: Duration = Duration::from_secs(10);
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

    /// Whether its model is one that small models go ahead of.
    pub fn is_large(self) -> bool {
        self.rank >= PATCHES
    }

    pub(super) fn is_whole(self) -> bool {
        self.rank >= WHOLE
    }

    pub(super) fn is_heavy(self) -> bool {
        self >= Self::patches(HEAVY_PATCHES_BYTES)
    }
}

/// When a process has last made or served a call for a small model, and one for a large model's patches.
#[derive(Default)]
pub(crate) struct Urgency(Mutex<[Option<Instant>; 2]>);

impl Urgency {
    /// Notes a call, and tells whether it must leave room on the host's link for more urgent ones.
    pub fn note(&self, load: Load) -> bool {
        if load == Load::MESSAGES {
            return false;
        }
        let (class, mut last) = (usize::from(load.is_large()) + usize::from(load.is_whole()), self.0.lock());
        last.get_mut(class).into_iter().for_each(|last| *last = Some(Instant::now()));
        last[..class].iter().flatten().any(|last| last.elapsed() < GIVES_WAY_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_call_gives_way_only_after_a_more_urgent_one() {
        let (urgency, [small, patches, whole]) =
            (Urgency::default(), [Load::whole(1 << 20), Load::patches(1 << 30), Load::whole(1 << 30)]);
        let calls = [Load::MESSAGES, whole, whole, patches, patches, whole, small, small, patches];
        assert_eq!(calls.map(|load| urgency.note(load) as u8), [0, 0, 0, 0, 0, 1, 0, 0, 1]);
        tokio::time::sleep(GIVES_WAY_FOR).await;
        assert!(!urgency.note(whole));
    }
}
