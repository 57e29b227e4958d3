//! Leaving a version that can't be read. See `journal/moving-on.md`.
//!
//! A read that has its hold fails with `NotFound` if the version is lost, if it was deleted after the hold had ended, or
//! if no store gives it and the selector has come to mean another. A read that named no number then resolves again.

use std::time::Duration;

use parking_lot::Mutex;
use reshard_base::{Error, ErrorCode, ErrorKind};
use reshard_wire::Selector;

use crate::{Held, Store};

/// How long a read waits for another version before it tries a lost one again, whose disks may have come back.
const RETRY_LOST_AFTER: Duration = Duration::from_secs(30);
/// How often a read that waits asks whether its version has been removed.
pub(crate) const LOOK_FOR_REMOVAL_EVERY: Duration = Duration::from_secs(1);

/// The last version that some reads have failed to read.
#[derive(Default)]
pub(crate) struct MovingOn(Mutex<Option<Unread>>);

struct Unread {
    selector: Selector,
    number: u64,
    /// Resolving again gave this version again, and no read has waited for another since.
    is_dead_end: bool,
}

/// Whether a read that has its hold may get past this failure by resolving again.
pub(crate) fn may_move_on(selector: &Selector, error: &Error) -> bool {
    error.kind == ErrorKind::NotFound && !matches!(selector, Selector::Number(_))
}

impl MovingOn {
    /// Notes that a held version wasn't read, and tells whether to resolve again. A selector that doesn't wait gets
    /// the error once it has led to the same version twice, unless it has moved on from that.
    pub fn resolves_again(&self, selector: &Selector, number: u64, error: &Error) -> bool {
        if !may_move_on(selector, error) {
            return false;
        }
        let mut last = self.0.lock();
        let is_dead_end = last.take().is_some_and(|last| (&last.selector, last.number) == (selector, number));
        let is_dead_end = is_dead_end && error.code != ErrorCode::VersionLeft;
        if is_dead_end && !selector.waits() {
            return false;
        }
        tracing::warn!(
            "{error}; this read {}",
            if is_dead_end { "waits for another version" } else { "asks again" }
        );
        *last = Some(Unread { selector: selector.clone(), number, is_dead_end });
        true
    }

    /// Waits for a while, if the selector has meant an unreadable version and has no other yet.
    pub async fn leave_dead_end(&self, store: &Store, model: &str, selector: &Selector) {
        let number = match &mut *self.0.lock() {
            Some(last) if last.selector == *selector && last.is_dead_end => {
                last.is_dead_end = false;
                last.number
            }
            _ => return,
        };
        let beyond = match selector {
            Selector::Changed(pin, _) => Selector::Changed(pin.clone(), number),
            _ => Selector::After(number),
        };
        let removal = async {
            while store.exists(model, number).await != Some(false) {
                tokio::time::sleep(LOOK_FOR_REMOVAL_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            _ = Box::pin(Held::take(store, model, beyond, true)) => {}
            () = Box::pin(removal) => {}
            () = tokio::time::sleep(RETRY_LOST_AFTER) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_version_that_the_selector_still_means_is_a_dead_end() {
        let (pin, lost) = (Selector::Pin("best".into()), Error::not_found("lost"));
        let left = Error::not_found("left").with_code(ErrorCode::VersionLeft);
        for (error, is_dead_end) in [(lost, true), (left, false)] {
            let moving_on = MovingOn::default();
            assert!(moving_on.resolves_again(&pin, 3, &error));
            assert_eq!(moving_on.resolves_again(&pin, 3, &error), !is_dead_end);
        }
    }
}
