//! The memory that is reused from one piece to the next.

use std::{cell::RefCell, sync::Mutex};

use super::keys::BoxKeys;
use crate::{
    Placed,
    changes::{Decoded, SectionCodec},
    kernel::Summer,
    sums::DigitKeys,
};

/// The most that are kept for threads to come. Each has room for one cut's changes.
const MAX_SPARES: usize = 8;

/// A reader's threads last for one call. A new one would spend a millisecond on page faults and tables of keys.
///
/// Nothing waits for this lock, since a process may have forked while another thread had it.
#[expect(clippy::vec_box, reason = "each is moved for every piece")]
static SPARES: Mutex<Vec<Box<Scratch>>> = Mutex::new(Vec::new());

#[derive(Default)]
pub(super) struct Scratch {
    pub codec: SectionCodec,
    pub changes: Decoded,
    /// The list of a cut whose own wasn't kept.
    pub placed: Placed,
    /// The cut whose list was kept, for boxes that the list can't be added to.
    pub spare: Decoded,
    pub keys: BoxKeys,
    pub digit_keys: DigitKeys,
    pub summer: Summer,
}

/// One thread's, which it leaves to another when it ends.
struct Borrowed(Option<Box<Scratch>>);

impl Drop for Borrowed {
    fn drop(&mut self) {
        if let Some(mut spares) = SPARES.try_lock().ok().filter(|spares| spares.len() < MAX_SPARES) {
            spares.extend(self.0.take());
        }
    }
}

/// Lends `work` this thread's. If that panics, the memory is dropped with whatever it had half done.
pub(super) fn with_scratch<T>(work: impl FnOnce(&mut Scratch) -> T) -> T {
    thread_local! {
        static OWN: RefCell<Borrowed> = const { RefCell::new(Borrowed(None)) };
    }
    OWN.with_borrow_mut(|own| {
        let mut scratch = own.0.take().or_else(|| SPARES.try_lock().ok()?.pop()).unwrap_or_default();
        let result = work(&mut scratch);
        own.0 = Some(scratch);
        result
    })
}

/// Lends `work` this thread's summer, which has the keys of the last shape.
pub(crate) fn with_summer<T>(work: impl FnOnce(&mut Summer) -> T) -> T {
    with_scratch(|scratch| work(&mut scratch.summer))
}
