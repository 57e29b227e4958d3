//! How long a rank's deltas usually take, and which holders have lately been late with theirs.
//!
//! A rank waits for a late holder once. From then on it sends each of that holder's deltas to a stand-in as well, until the
//! holder takes one in time again.

use std::{collections::BTreeSet, time::Duration};

use reshard_base::{NodeId, timing::HOLDER_LATE_AT_LEAST};

/// A holder is late once it has taken this many times as long as the rank's slowest delta of the last publish, and as the
/// chain's other holder.
pub(super) const LATE_FACTOR: u32 = 2;
/// The most puts that one holder may have open. Each keeps a connection and a delta.
const MAX_OPEN_PUTS: usize = 2 * super::extent::EXTENTS_IN_FLIGHT;

/// The deltas of one publish.
#[derive(Clone, Copy, Default)]
pub(super) struct Usual {
    pub slowest: Duration,
    pub longest_bytes: usize,
}

#[derive(Default)]
pub(super) struct Pace {
    usual: Option<Usual>,
    lagging: BTreeSet<NodeId>,
    /// The stores that the leader hasn't accepted in this publish.
    unconfirmed: BTreeSet<NodeId>,
    /// The holder and the extent of each put that is on its way.
    open: BTreeSet<(NodeId, u32)>,
}

impl Pace {
    /// How long a holder may take for a delta of this length. `estimate` serves until a publish has had deltas.
    pub fn late_after(&self, bytes: usize, estimate: Duration) -> Duration {
        let scaled = |it: Usual| it.slowest.mul_f64((bytes as f64 / it.longest_bytes.max(1) as f64).max(1.0));
        let usual = self.usual.map_or(estimate, |it| scaled(it).min(estimate.max(it.slowest)));
        HOLDER_LATE_AT_LEAST.max(usual * LATE_FACTOR)
    }

    /// `usual` is `None` if the publish had no deltas.
    pub fn note_commit(&mut self, usual: Option<Usual>) {
        self.usual = usual.or(self.usual);
        self.unconfirmed.clear();
    }

    pub fn lags(&self, store: NodeId) -> bool {
        self.lagging.contains(&store)
    }

    pub fn is_unconfirmed(&self, store: NodeId) -> bool {
        self.unconfirmed.contains(&store)
    }

    pub fn note_late(&mut self, store: NodeId) {
        self.lagging.insert(store);
    }

    pub fn note_unconfirmed(&mut self, store: NodeId) {
        self.lagging.insert(store);
        self.unconfirmed.insert(store);
    }

    /// Tells whether to offer the holder this extent's delta. One that is still busy with an earlier delta of the extent
    /// gets this one from repair.
    pub fn begin_put(&mut self, store: NodeId, index: u32) -> bool {
        !self.unconfirmed.contains(&store)
            && self.open.range((store, 0)..=(store, u32::MAX)).count() < MAX_OPEN_PUTS
            && self.open.insert((store, index))
    }

    pub fn end_put(&mut self, store: NodeId, index: u32, was_in_time: bool) {
        self.open.remove(&(store, index));
        _ = if was_in_time { self.lagging.remove(&store) } else { self.lagging.insert(store) };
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
        pace.note_commit(Some(Usual { slowest: ms(200), longest_bytes: 10 }));
        pace.note_commit(None);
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
        assert!(pace.lags(STORE) && pace.begin_put(STORE, 0));
        pace.end_put(STORE, 0, true);
        assert!(!pace.lags(STORE));
    }
}
