//! How long an extent waits for its stores, which depends on what keeps the best from taking it.

use std::time::Duration;

use reshard_base::{
    Error, ErrorKind,
    timing::{STORE_LOST_AFTER, STORES_UNREACHABLE_FOR},
};
use reshard_transfer::put::Shortfall;

/// How long it waits for full stores to free something, once only that can help.
const FULL_FOR: Duration = Duration::from_secs(5);

/// One extent's wait.
#[derive(Default)]
pub(super) struct Waiting {
    /// Since when only a full store has been able to help.
    full_since: Option<Duration>,
    /// Whether the leader said last that room may come.
    awaits_room: bool,
}

impl Waiting {
    /// Whether to try again after a round that ended `elapsed` after the first began.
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

    #[test]
    fn the_error_names_both_causes() {
        let error = shortfall(&[("b", Unavailable), ("c", Full)]).error();
        assert_eq!(error, Error::full("can't store two copies on different hosts: c; b"));
    }
}
