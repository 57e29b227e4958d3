//! How long an extent waits for its stores, which depends on what keeps the best from taking it.

use std::time::Duration;

use reshard_base::{
    Error, ErrorKind,
    timing::{STORE_LOST_AFTER, STORES_UNREACHABLE_FOR},
};
use reshard_transfer::put::Shortfall;
use tokio::time::Instant;

/// How long it waits for full stores to free something, once only that can help.
const FULL_FOR: Duration = Duration::from_secs(5);

/// How long an extent has waited. The time in which a store was taking it doesn't count, however slow the link is.
pub(super) struct Clock {
    began: Instant,
    /// How long stores have been at work, and until when.
    worked: Duration,
    worked_until: Instant,
}

impl Clock {
    pub fn new() -> Self {
        Self { began: Instant::now(), worked: Duration::ZERO, worked_until: Instant::now() }
    }

    pub fn elapsed(&self) -> Duration {
        self.began.elapsed().saturating_sub(self.worked)
    }

    /// Notes a put that has just ended. A silence of `patience` ends one, so its store was at work until that long ago.
    /// The rest counts, so that no store can keep the extent for ever. So does all of a put that was refused for good.
    pub fn note_put(&mut self, began: Instant, patience: Duration, error: Option<&Error>) {
        let from = began.max(self.worked_until);
        let worked = from.elapsed().saturating_sub(patience);
        if !worked.is_zero() && error.is_none_or(Error::is_transient) {
            (self.worked, self.worked_until) = (self.worked + worked, from + worked);
        }
    }
}

/// One extent's wait.
#[derive(Default)]
pub(super) struct Waiting {
    /// Since when only a full store has been able to help.
    full_since: Option<Duration>,
    /// Whether the leader said last that room may come.
    awaits_room: bool,
}

impl Waiting {
    /// Whether to try again after a round at whose end the [`Clock`] gave `elapsed`.
    pub fn goes_on(&mut self, shortfall: &Shortfall, elapsed: Duration) -> bool {
        // Without a refusal there may just be too few stores, and another may yet register.
        let none_refused = shortfall.failures.iter().all(|(_, error)| error.is_transient());
        // Making room deletes versions, so a silent store has the time for a restart first.
        let wants_room =
            elapsed > STORE_LOST_AFTER && shortfall.is_mended_by(|it| it.kind == ErrorKind::Full);
        if none_refused || shortfall.is_mended_by(Error::is_transient) && !wants_room {
            self.full_since = None;
            return elapsed < STORES_UNREACHABLE_FOR;
        }
        let full_since = *self.full_since.get_or_insert(elapsed);
        shortfall.lacks_room() && elapsed < STORES_UNREACHABLE_FOR.min(full_since + FULL_FOR)
    }

    /// Whether to wait once more where [`Self::goes_on`] has said no. `make_room` has silent leases yield, and tells whether
    /// room may still come. The stores get one more wait after that has ended, to free what the last lease kept.
    pub async fn goes_on_for_leases(
        &mut self,
        shortfall: &Shortfall,
        elapsed: Duration,
        make_room: impl Future<Output = bool>,
    ) -> bool {
        if !shortfall.lacks_room() || elapsed >= STORES_UNREACHABLE_FOR {
            return false;
        }
        let may_come = tokio::time::timeout(STORES_UNREACHABLE_FOR - elapsed, make_room).await == Ok(true);
        self.full_since = None;
        std::mem::replace(&mut self.awaits_room, may_come)
            || may_come
            || shortfall.is_mended_by(Error::is_transient)
    }
}

#[cfg(test)]
mod tests {
    use ErrorKind::*;
    use reshard_wire::Copies;

    use super::*;

    /// Host "a" has a copy.
    fn shortfall(failures: &[(&str, ErrorKind)]) -> Shortfall {
        let failure = |&(host, kind): &(&str, _)| (host.into(), Error::new(kind, host));
        Shortfall {
            copies: Copies::TWO,
            holders: vec!["a".into()],
            failures: failures.iter().map(failure).collect(),
        }
    }

    /// The second at which the wait ends, if each round from `start` on fails in this way and no room comes.
    async fn gives_up(waiting: &mut Waiting, start: u64, failures: &[(&str, ErrorKind)]) -> Option<u64> {
        for second in start..1000 {
            let (shortfall, elapsed) = (shortfall(failures), Duration::from_secs(second));
            if !waiting.goes_on(&shortfall, elapsed)
                && !waiting.goes_on_for_leases(&shortfall, elapsed, async { false }).await
            {
                return Some(second);
            }
        }
        None
    }

    #[test]
    fn room_is_asked_for_once_the_silent_store_counts_as_lost() {
        let (mut waiting, shortfall) = (Waiting::default(), shortfall(&[("b", Unavailable), ("c", Full)]));
        assert_eq!((0..).find(|second| !waiting.goes_on(&shortfall, Duration::from_secs(*second))), Some(26));
    }

    #[tokio::test]
    async fn the_best_hope_sets_the_wait() {
        for (failures, seconds) in [
            (&[][..], 120),
            (&[("b", Unavailable), ("c", Full)], 120),
            (&[("b", Timeout), ("c", Denied)], 120),
            (&[("b", Full), ("c", Denied)], 5),
            (&[("a", Unavailable), ("c", Full)], 5),
            (&[("b", Denied)], 0),
        ] {
            assert_eq!(gives_up(&mut Waiting::default(), 0, failures).await, Some(seconds), "{failures:?}");
        }
    }

    #[tokio::test]
    async fn a_store_that_comes_back_full_has_time_to_free_something() {
        let mut waiting = Waiting::default();
        assert!(waiting.goes_on(&shortfall(&[("b", Unavailable)]), Duration::from_secs(9)));
        assert_eq!(gives_up(&mut waiting, 10, &[("b", Full)]).await, Some(15));
    }

    #[tokio::test(start_paused = true)]
    async fn only_silence_and_refusals_count_as_waiting() {
        let (mut clock, began, seconds) = (Clock::new(), Instant::now(), Duration::from_secs);
        let mut waited = Vec::new();
        // Each put begins and ends at these seconds, with a patience of 2.
        for (begins, ends, error) in [
            (0, 2, Some(Unavailable)),
            (0, 100, None),
            (50, 200, Some(Unavailable)),
            (200, 210, Some(Full)),
            (220, 300, Some(Unavailable)),
        ] {
            tokio::time::sleep_until(began + seconds(ends)).await;
            clock.note_put(began + seconds(begins), seconds(2), error.map(|it| Error::new(it, "")).as_ref());
            waited.push(clock.elapsed().as_secs());
        }
        assert_eq!(waited, [2, 2, 2, 12, 24]);
    }

    #[test]
    fn the_error_names_both_causes() {
        let error = shortfall(&[("b", Unavailable), ("c", Full)]).error();
        assert_eq!(error, Error::full("can't store two copies on different hosts: c; b"));
    }
}
