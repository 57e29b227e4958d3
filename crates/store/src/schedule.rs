//! When a copy is scrubbed next.

use std::time::Duration;

use tokio::time::Instant;

/// How long after it was written a copy is first scrubbed. Each later gap is twice the last.
const FIRST_AFTER: Duration = Duration::from_secs(30);
/// The longest gap between scrubs of one copy.
pub(crate) const MAX_GAP: Duration = Duration::from_secs(6 * 3600);
/// The longest for a copy in a chain. Nothing else reads those, and damage in one reaches every later version.
pub(crate) const MAX_GAP_IN_CHAIN: Duration = Duration::from_secs(15 * 60);

pub(super) struct Schedule {
    due: Instant,
    gap: Duration,
    /// When the copy was last read back, or made.
    last: Instant,
    is_new: bool,
}

impl Schedule {
    /// A copy that was found on the disk is due at once.
    pub fn new(just_written: bool) -> Self {
        let wait = if just_written { FIRST_AFTER } else { Duration::ZERO };
        Self { due: Instant::now() + wait, gap: FIRST_AFTER, last: Instant::now(), is_new: just_written }
    }

    /// Since when it is due and in which lane, unless it isn't.
    pub fn due(&self, is_in_chain: bool) -> Option<(Instant, Lane)> {
        let since = if is_in_chain { self.due.min(self.last + MAX_GAP_IN_CHAIN) } else { self.due };
        let lane = match is_in_chain {
            _ if self.is_new => Lane::New,
            true => Lane::InChain,
            false => Lane::Other,
        };
        (since <= Instant::now()).then_some((since, lane))
    }

    /// Whether the copy can wait for a pass that is going to read it. A new one has its first scrub all the same.
    pub fn may_await_a_pass(&self) -> bool {
        !self.is_new && Instant::now() < self.last + MAX_GAP_IN_CHAIN
    }

    /// Counts a pass's reading as the scrub that is due, or else begins the gap again.
    pub fn note_pass(&mut self) {
        let now = Instant::now();
        match self.due > now {
            true => (self.last, self.due) = (now, now + self.gap),
            false => self.advance(),
        }
    }

    pub fn advance(&mut self) {
        self.gap = (2 * self.gap).min(MAX_GAP);
        (self.last, self.is_new) = (Instant::now(), false);
        self.due = self.last + self.gap;
    }
}

/// The kinds of copies. They share the scrub's time equally, so that no kind waits for a long pass over another.
#[derive(Clone, Copy)]
pub(crate) enum Lane {
    /// Written by this process, and never scrubbed.
    New,
    InChain,
    Other,
}
