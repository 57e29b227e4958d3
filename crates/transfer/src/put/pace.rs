//! How long a rank's deltas usually take, and which holders have lately been late with theirs.
//!
//! A rank waits for a late holder once. From then on it sends each of that holder's deltas to a stand-in as well, until the
//! holder takes one in time again.

use std::{collections::BTreeSet, time::Duration};

use reshard_base::NodeId;
use tokio::time::Instant;

use crate::lateness::{Lateness, Margin, Usual};

/// How many extents a rank sends at a time. Deltas mostly wait for the stores' disks.
pub const EXTENTS_IN_FLIGHT: usize = 16;
/// The most puts that one holder may have open. Each keeps a call and a delta.
const MAX_OPEN_PUTS: usize = 2 * EXTENTS_IN_FLIGHT;

/// How a rank's puts have gone.
#[derive(Default)]
pub struct Pace {
    /// The deltas of the last publish that had any, by their bytes.
    usual: Option<Usual>,
    /// How long the slowest extent took in the last publish that sent any whole.
    pub(super) slowest_whole: Option<Duration>,
    pub(super) stores: Lateness<NodeId>,
    /// The stores that the leader hasn't accepted in this publish.
    unconfirmed: BTreeSet<NodeId>,
    /// The holder and the extent of each put that is on its way.
    open: BTreeSet<(NodeId, u32)>,
}

impl Pace {
    /// How long a holder may take for a delta of this length. `estimate` serves until a publish has had deltas.
    pub(super) fn late_after(&self, bytes: usize, estimate: Duration) -> Duration {
        let scaled = |usual: Usual| usual.for_size(bytes as u64).min(estimate.max(usual.took));
        Margin::HOLDER.over(self.usual.map_or(estimate, scaled))
    }

    /// Notes what a publish's deltas and its slowest whole extent took, if it had any.
    pub fn note_commit(&mut self, deltas: Option<Usual>, slowest_whole: Option<Duration>) {
        (self.usual, self.slowest_whole) = (deltas.or(self.usual), slowest_whole.or(self.slowest_whole));
        self.unconfirmed.clear();
    }

    pub(super) fn is_unconfirmed(&self, store: NodeId) -> bool {
        self.unconfirmed.contains(&store)
    }

    /// Notes a store whose copies the leader won't accept in this publish.
    pub fn note_unconfirmed(&mut self, now: Instant, store: NodeId) {
        self.stores.note_failed(now, store);
        self.stores.set_late(store, true);
        self.unconfirmed.insert(store);
    }

    /// Tells whether to offer the holder this extent's delta. One that is still busy with an earlier delta of the extent
    /// gets this one from repair.
    pub(super) fn begin_put(&mut self, store: NodeId, index: u32) -> bool {
        !self.unconfirmed.contains(&store)
            && self.open.range((store, 0)..=(store, u32::MAX)).count() < MAX_OPEN_PUTS
            && self.open.insert((store, index))
    }

    /// Notes the end of an [offer on a chain](super::Action::OfferOnChain).
    pub fn end_put(&mut self, store: NodeId, index: u32, was_in_time: bool) {
        self.open.remove(&(store, index));
        self.stores.set_late(store, !was_in_time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STORE: NodeId = NodeId(1);

    #[test]
    fn a_holder_gets_twice_the_usual_and_more_for_a_longer_delta() {
        let (mut pace, ms) = (Pace::default(), Duration::from_millis);
        assert_eq!([ms(1), ms(900)].map(|estimate| pace.late_after(10, estimate)), [ms(300), ms(1800)]);
        pace.note_commit(Some(Usual { took: ms(200), size: 10 }), None);
        pace.note_commit(None, None);
        assert_eq!(
            [1, 10, 20, 9999].map(|bytes| pace.late_after(bytes, ms(900))),
            [400, 400, 800, 1800].map(ms)
        );
    }

    #[test]
    fn puts_to_a_holder_that_is_stuck_do_not_pile_up() {
        let mut pace = Pace::default();
        assert!(pace.begin_put(STORE, 0) && !pace.begin_put(STORE, 0));
        assert_eq!((1..100).filter(|index| pace.begin_put(STORE, *index)).count(), MAX_OPEN_PUTS - 1);
        pace.end_put(STORE, 0, false);
        assert!(pace.stores.is_late(&STORE) && pace.begin_put(STORE, 0));
        pace.end_put(STORE, 0, true);
        assert!(!pace.stores.is_late(&STORE));
    }
}
