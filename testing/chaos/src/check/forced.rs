//! What a forced majority may lose: the changes that its survivor hadn't received, and nothing older.

use reshard_wire::limits::BAND;

use crate::record::{Entry, Event, Time};

/// A time whose changes to the catalog may have been forgotten.
#[derive(Clone, Copy, Debug)]
pub struct Lapse {
    /// The survivor had every change that was made before this.
    pub from: Time,
    /// By this time the old catalog's last answers had arrived, and the forced one had given none.
    pub to: Time,
}

impl Lapse {
    /// Whether something that happened between these times may have happened in the lapse.
    pub fn overlaps(self, from: Time, to: Time) -> bool {
        from <= self.to && self.from <= to
    }
}

/// Whether `later` lies in a higher band of numbers, as all that a forced majority gives out do.
pub fn has_leapt(earlier: u64, later: u64) -> bool {
    earlier / BAND < later / BAND
}

/// The lapses of a record, in order.
pub fn lapses(entries: &[Entry]) -> Vec<Lapse> {
    let forced = entries.iter().filter(|entry| matches!(entry.event, Event::Forced));
    forced.map(|entry| Lapse { from: entry.from, to: entry.to }).collect()
}
