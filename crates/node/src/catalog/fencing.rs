//! Keeping a dead process from fencing the launch that has replaced it.
//!
//! A kernel goes on sending a request after its process has died, and a link that heals may deliver it minutes later.
//! So an opening may fence a group only if its sender has heard from the catalog since that group opened. A live one is
//! told to ask again, which shows just that.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use reshard_base::Stamp;
use reshard_wire::message::Opening;

use super::Consensus;

/// By open group, a length of the log that has its entry.
#[derive(Default)]
pub(super) struct Fences(Mutex<BTreeMap<u64, u64>>);

impl Fences {
    /// Whether the opening would fence a group that may be newer than all that its sender has `seen`.
    pub fn is_stale(&self, voter: &dyn Consensus, opening: &Opening, seen: Stamp) -> bool {
        let is_retry = voter.read(|catalog| catalog.group_with(opening.rank, opening.token).is_some());
        let open = voter.read(|catalog| catalog.open_groups(&opening.model).pop());
        let Some(group) = open.filter(|_| !is_retry) else { return false };
        let mut marks = self.0.lock();
        if !marks.contains_key(&group) {
            marks.retain(|id, _| voter.read(|catalog| catalog.group(*id).is_ok_and(|it| it.ended.is_none())));
        }
        // The log is shorter than a mark only if it is another log.
        let entries = voter.sighting(seen).stamp.entries;
        seen.entries < entries.min(*marks.entry(group).or_insert(entries))
    }
}
