//! Recovering quickly from a lost packet.
//!
//! Messages and deltas are a few packets long, so no later packet shows that one was lost, and TCP waits for its timer.
//! By default that takes 200 ms, and twice as long after each further loss. A sync waits for the slowest of thousands of
//! such exchanges. See `journal/sparse-deadline.md`.

use std::{io, os::fd::BorrowedFd, time::Duration};

use libc::{IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, c_int};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::socket::set_option;

/// From Linux 6.15. The libc crate has neither.
const TCP_RTO_MIN_US: c_int = 45;
const TCP_DELACK_MAX_US: c_int = 46;

/// The least time that TCP waits for an acknowledgement, beyond the round trip.
const RESEND_AFTER: Duration = Duration::from_millis(20);
/// How long a connection may take to be accepted before another is tried beside it.
const REDIAL_AFTER: Duration = Duration::from_millis(50);

/// Shortens a connection's timers. A kernel that lacks an option keeps its own timer, which costs only time.
pub(crate) fn recover_soon(socket: BorrowedFd<'_>) {
    let wait_us = RESEND_AFTER.as_micros() as c_int;
    // A peer must acknowledge sooner than that. The wait doesn't double while few packets are on their way.
    for (option, value) in
        [(TCP_RTO_MIN_US, wait_us), (TCP_DELACK_MAX_US, wait_us / 2), (TCP_THIN_LINEAR_TIMEOUTS, 1)]
    {
        _ = set_option(socket, IPPROTO_TCP, option, value);
    }
}

/// Makes one `attempt` to connect, and others beside it while it is unanswered, since TCP repeats a lost first packet only
/// after a second. The first attempt decides on failure. At most two are open at a time.
pub(crate) async fn dial<T, F: Future<Output = io::Result<T>>>(attempt: impl Fn() -> F) -> io::Result<T> {
    let others = async {
        let (mut wait, mut next) = (REDIAL_AFTER, Instant::now() + REDIAL_AFTER);
        loop {
            sleep_until(next).await;
            next = Instant::now() + wait;
            if let Ok(Ok(connected)) = timeout_at(next, attempt()).await {
                return connected;
            }
            wait += wait / 2;
        }
    };
    tokio::select! {
        biased;
        first = attempt() => first,
        other = others => Ok(other),
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Dials with attempts that each end after so many milliseconds, well or not. It gives the winner and the time.
    async fn race(attempts: &[(u64, bool)]) -> (Option<usize>, u128) {
        let (began, count) = (Instant::now(), Cell::new(0));
        let attempt = || {
            let number = count.replace(count.get() + 1);
            let (ms, succeeds) = attempts[number.min(attempts.len() - 1)];
            async move {
                tokio::time::sleep(Duration::from_millis(ms)).await;
                succeeds.then_some(number).ok_or_else(|| io::Error::other("refused"))
            }
        };
        (dial(attempt).await.ok(), began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_attempt_is_overtaken_and_a_slow_one_is_not_cut_short() {
        assert_eq!(race(&[(3, true)]).await, (Some(0), 3));
        assert_eq!(race(&[(1000, true), (3, true)]).await, (Some(1), 53));
        assert_eq!(race(&[(1000, true), (1000, true), (0, false), (3, true)]).await, (Some(3), 178));
        assert_eq!(race(&[(400, true)]).await, (Some(0), 400));
        assert_eq!(race(&[(1500, false), (0, false)]).await, (None, 1500));
    }
}
