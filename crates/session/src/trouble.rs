//! The last failure that a session has retried, which explains a timeout.

use std::time::Duration;

use reshard_base::Error;
use tokio::time::Instant;

use crate::Session;

/// How long a failure that was retried is still worth mentioning in a timeout's message.
const TROUBLE_LASTS: Duration = Duration::from_secs(15);

/// What a failure has held up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// Reaching the leader.
    Search,
    /// Having the leader grant a call.
    Call,
    /// Pulling this publish.
    Pull(reshard_wire::PublishId),
    /// Storing the extent with this index.
    Put(u32),
    /// Archiving a version.
    Archive,
}

pub(crate) struct Trouble {
    effort: Effort,
    error: Error,
    when: Instant,
}

impl Session {
    /// Remembers a failure that is being retried, to explain a timeout that may follow.
    pub fn note_failure(&self, effort: Effort, error: &Error) {
        tracing::debug!(%error, "trying again");
        *self.trouble.lock() = Some(Trouble { effort, error: error.clone(), when: Instant::now() });
    }

    /// The same for a call that the leader has put off.
    pub(crate) fn note(&self, error: &Error) {
        self.note_failure(Effort::Call, error);
    }

    /// Forgets the failure of an effort that has succeeded since.
    pub fn note_success(&self, effort: Effort) {
        self.trouble.lock().take_if(|trouble| trouble.effort == effort);
    }

    /// The error for a deadline that has passed, with the last failure that was retried, unless that is over.
    pub fn timed_out(&self, timeout: Duration, what: &str) -> Error {
        let trouble = self.trouble.lock();
        let recent = trouble.as_ref().filter(|trouble| trouble.when.elapsed() < TROUBLE_LASTS);
        // The other voters can only say that they have no leader.
        let waiting = self.bearings.waiting.lock().clone().map(|(_, error)| error);
        let cause = match (recent.map(|trouble| &trouble.error), waiting) {
            (Some(last), Some(waiting)) if *last != waiting => format!(" (last failure: {last}; {waiting})"),
            (Some(last), _) => format!(" (last failure: {last})"),
            (None, _) => String::new(),
        };
        Error::timeout(format!("timed out after {} s {what}{cause}", timeout.as_secs_f64()))
    }
}
