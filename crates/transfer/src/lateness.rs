//! When a peer is late, and which peers have been. Nothing here does I/O.
//!
//! Under load every peer seems slow, so none is judged by a fixed time. There is one rule: a peer is late once it has taken
//! some [`Margin`] over what is [`Usual`] for such work. The margins differ, because acting on them costs more or less.

use std::{
    borrow::Borrow,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::timing::{FAR_PATIENCE, HOLDER_LATE_AT_LEAST, PUT_SLOW_ON_A_CHAIN, SOURCE_LATE_AT_LEAST};
use tokio::time::Instant;

/// How long a failure is held against a peer.
const FAILURE_COUNTS_FOR: Duration = Duration::from_secs(10);
/// The most times that a limit is doubled.
const MAX_DOUBLINGS: u32 = 8;

/// How much longer than usual a peer may take.
#[derive(Clone, Copy, Debug)]
pub struct Margin {
    factor: u32,
    at_least: Duration,
}

impl Margin {
    /// A source while others still deliver, over what nine requests in ten take. Its bytes may then be sent twice.
    pub const SOURCE: Self = Self { factor: 4, at_least: SOURCE_LATE_AT_LEAST.saturating_mul(2) };
    /// The last source of a transfer, over what half of the requests take. The link is idle by then.
    pub const LAST_SOURCE: Self = Self { factor: 2, at_least: SOURCE_LATE_AT_LEAST };
    /// The last store at another site, over the slowest request that has ended. Its bytes then cross again.
    pub const FAR_STORE: Self = Self { factor: 8, at_least: FAR_PATIENCE };
    /// A source that has lost a race, over the winner. From then on it is raced at once.
    pub const BEATEN: Self = Self { factor: 4, at_least: Duration::ZERO };
    /// A chain's holder, over the last publish's slowest delta and the other holder. A stand-in then gets the delta too.
    pub const HOLDER: Self = Self { factor: 2, at_least: HOLDER_LATE_AT_LEAST };
    /// All stores of a whole extent, over the last slowest one. One more store then gets the extent.
    pub const WHOLE_PUT: Self = Self { factor: 3, at_least: Duration::from_secs(1) };
    /// The same for an extent that continues a chain, which one more store would have to copy.
    pub const PUT_ON_A_CHAIN: Self = Self { factor: 3, at_least: PUT_SLOW_ON_A_CHAIN };

    /// The time after which a peer is late.
    pub fn over(self, usual: Duration) -> Duration {
        self.at_least.max(usual * self.factor)
    }
}

/// The limit for work that has been given up so many times already, so that it can't be passed round for ever.
pub fn doubled(limit: Duration, times: u32) -> Duration {
    limit * (1 << times.min(MAX_DOUBLINGS))
}

/// The longest time and the largest size among some pieces of work that have ended well.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usual {
    /// The time.
    pub took: Duration,
    /// The size, in any unit.
    pub size: u64,
}

impl Usual {
    /// What is usual among the work of both.
    pub fn and(self, other: Self) -> Self {
        Self { took: self.took.max(other.took), size: self.size.max(other.size) }
    }

    /// What work of this size should take. Smaller work gets the same time, since much of that is waiting.
    pub fn for_size(self, size: u64) -> Duration {
        self.took.mul_f64((size as f64 / self.size.max(1) as f64).max(1.0))
    }
}

/// The peers that have failed or been late with one kind of work.
///
/// One that has failed is asked last or not at all, so only time can clear it. One that is late is still asked, and raced at
/// once, so it stays late until it is in time again.
#[derive(Debug)]
pub struct Lateness<Peer> {
    failed: BTreeMap<Peer, Instant>,
    late: BTreeSet<Peer>,
    failure_counts_for: Duration,
}

impl<Peer> Default for Lateness<Peer> {
    fn default() -> Self {
        Self { failed: BTreeMap::new(), late: BTreeSet::new(), failure_counts_for: FAILURE_COUNTS_FOR }
    }
}

impl<Peer: Ord> Lateness<Peer> {
    /// One that forgets no failure, for work that ends soon.
    pub fn lasting() -> Self {
        Self { failure_counts_for: Duration::MAX, ..Self::default() }
    }

    /// Notes that a peer couldn't be reached, or gave something wrong.
    pub fn note_failed(&mut self, now: Instant, peer: Peer) {
        self.failed.retain(|_, at| now.duration_since(*at) < self.failure_counts_for);
        self.failed.insert(peer, now);
    }

    /// Forgets a peer's failure.
    pub fn pardon(&mut self, peer: &Peer) {
        self.failed.remove(peer);
    }

    /// Whether a peer's last failure still counts.
    pub fn has_failed<Name: Ord + ?Sized>(&self, now: Instant, peer: &Name) -> bool
    where
        Peer: Borrow<Name>,
    {
        self.failed.get(peer).is_some_and(|at| now.duration_since(*at) < self.failure_counts_for)
    }

    /// Notes whether a peer has been late.
    pub fn set_late(&mut self, peer: Peer, is_late: bool) {
        _ = if is_late { self.late.insert(peer) } else { self.late.remove(&peer) };
    }

    /// Whether it was late the last time.
    pub fn is_late<Name: Ord + ?Sized>(&self, peer: &Name) -> bool
    where
        Peer: Borrow<Name>,
    {
        self.late.contains(peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn larger_work_gets_more_time_and_smaller_work_no_less() {
        let ms = Duration::from_millis;
        let usual = Usual { took: ms(200), size: 5 }.and(Usual { took: ms(100), size: 10 });
        assert_eq!(
            [1, 10, 25].map(|size| Margin::HOLDER.over(usual.for_size(size))),
            [400, 400, 1000].map(ms)
        );
        assert_eq!(Margin::HOLDER.over(ms(1)), HOLDER_LATE_AT_LEAST);
        assert_eq!([0, 3, 99].map(|times| doubled(ms(1), times)), [1, 8, 256].map(ms));
    }

    #[test]
    fn time_clears_a_failure_and_only_being_in_time_clears_lateness() {
        let (mut peers, mut lasting, now) = (Lateness::default(), Lateness::lasting(), Instant::now());
        let later = now + FAILURE_COUNTS_FOR;
        peers.note_failed(now, 1);
        lasting.note_failed(now, 1);
        peers.set_late(2, true);
        assert_eq!([now, later].map(|at| peers.has_failed(at, &1)), [true, false]);
        assert!(lasting.has_failed(later, &1) && peers.is_late(&2) && !peers.is_late(&1));
        peers.set_late(2, false);
        assert!(!peers.is_late(&2));
    }
}
