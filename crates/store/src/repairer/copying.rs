//! Pacing the copying of chains, so that a source that is slow holds up only what must come from it.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use reshard_transfer::fetch::Record;
use reshard_wire::{ExtentId, chain::State};
use tokio::{sync::OwnedSemaphorePermit, time::Instant};

use crate::gates::Gates;

/// How many chains are taken over from one store at a time.
const TAKEN_OVER_AT_ONCE: usize = 4;
/// How long a state that couldn't be made up is remembered.
const DEFEATS_LAST: Duration = Duration::from_secs(600);

/// Below this rate, what TCP has in flight would hold up a sync, even though repair stops reading at once.
const THIN_BYTES_PER_S: f64 = 20e6;
/// The window of a copy on such a link. See `journal/giving-way.md`.
const THIN_WINDOW_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(super) struct Copying {
    /// By the source's address.
    takeovers: Gates<String>,
    /// By writer group and extent.
    turns: Gates<(u64, u32)>,
    /// A source that has failed is asked last by repair, and not at all by hand-overs.
    sources: Record,
    /// When the files of all sources together last failed to make up each state.
    defeats: Mutex<BTreeMap<State, Instant>>,
    /// The bytes a second at which the last whole extent came.
    last_rate: Mutex<f64>,
}

impl Copying {
    /// Waits until no other version of the same chain is being copied, so that what they share is fetched once.
    pub async fn turn(&self, id: ExtentId) -> OwnedSemaphorePermit {
        self.turns.enter((id.publish.group, id.index), 1).await
    }

    /// Waits for the earlier hand-overs from this source, and gives `None` if one of them has found it failing.
    pub async fn permit_to_take_from(&self, source: &str) -> Option<OwnedSemaphorePermit> {
        let permit = self.takeovers.enter(source.to_owned(), TAKEN_OVER_AT_ONCE).await;
        (!self.is_shunned(source)).then_some(permit)
    }

    pub fn note_rate(&self, bytes: usize, took: Duration) {
        // A short extent may all have arrived before the first read.
        if bytes >= 8 * THIN_WINDOW_BYTES {
            *self.last_rate.lock() = bytes as f64 / took.as_secs_f64();
        }
    }

    /// The window for the next whole extent, if it should have one. It must leave room for twice a thin link's rate, so that
    /// a faster link shows itself.
    pub fn window(&self, least_round_trip: Duration) -> Option<usize> {
        let has_room = 2.0 * THIN_BYTES_PER_S * least_round_trip.as_secs_f64() <= THIN_WINDOW_BYTES as f64;
        (has_room && *self.last_rate.lock() < THIN_BYTES_PER_S).then_some(THIN_WINDOW_BYTES)
    }

    pub fn note_defeat(&self, state: State) {
        let mut defeats = self.defeats.lock();
        defeats.retain(|_, when| when.elapsed() < DEFEATS_LAST);
        defeats.insert(state, Instant::now());
    }

    pub fn was_defeated_since(&self, state: State, since: Instant) -> bool {
        self.defeats.lock().get(&state).is_some_and(|when| *when >= since)
    }

    pub fn shun(&self, source: &str) {
        self.sources.lock().note_failed(Instant::now(), source.to_owned());
    }

    pub fn is_shunned(&self, source: &str) -> bool {
        self.sources.lock().has_failed(Instant::now(), source)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use reshard_wire::PublishId;

    use super::*;

    #[test]
    fn only_a_link_that_is_thin_and_short_gets_a_small_window() {
        let (copying, ms) = (Copying::default(), Duration::from_millis);
        let is_limited = |took, round_trip| {
            copying.note_rate(32 << 20, ms(took));
            copying.window(ms(round_trip)).is_some()
        };
        assert_eq!([is_limited(5000, 1), is_limited(5000, 40), is_limited(200, 1)], [true, false, false]);
    }

    #[tokio::test]
    async fn a_copy_that_is_stuck_holds_up_only_its_own_chain_and_its_own_source() {
        let copying = Copying::default();
        let turn =
            |group, sequence| copying.turn(ExtentId { publish: PublishId { group, sequence }, index: 0 });
        let _stuck = turn(1, 5).await;
        assert!(turn(1, 6).now_or_never().is_none() && turn(2, 5).now_or_never().is_some());

        let stuck =
            futures::future::join_all((0..TAKEN_OVER_AT_ONCE).map(|_| copying.permit_to_take_from("a")))
                .await;
        assert!(copying.permit_to_take_from("b").now_or_never().flatten().is_some());
        let mut waiting = copying.permit_to_take_from("a").boxed();
        assert!((&mut waiting).now_or_never().is_none());
        copying.shun("a");
        drop(stuck);
        assert!(waiting.await.is_none());
    }
}
