//! One extent as placement sees it: where it should go, and how long that should take.

use std::time::Duration;

use reshard_wire::{
    Place,
    placement::{StoreEntry, Wish},
};
use tokio::time::Instant;

use super::{
    outlook::{Outlook, Parent},
    pace::EXTENTS_IN_FLIGHT,
};
use crate::lateness::Margin;

/// How many of the extents in flight may be whole. They fill the link, and should finish one after another.
pub const WHOLES_IN_FLIGHT: usize = 4;
const DELTAS_PER_WHOLE_IN_FLIGHT: f64 = (EXTENTS_IN_FLIGHT / WHOLES_IN_FLIGHT) as f64;
/// With nothing earlier to compare with, a whole extent is slow after this long, and a delta is taken to need the second.
const WHOLE_SLOW_AT_FIRST: Duration = Duration::from_secs(10);
const DELTA_AT_FIRST: Duration = Duration::from_secs(1);

/// One extent that is to be stored.
#[derive(Clone, Copy)]
pub struct Load<'a> {
    /// Its index in the layout.
    pub index: u32,
    /// Its place among its host's extents.
    pub turn: u32,
    /// Its length.
    pub len: u32,
    /// The extent whose chain it continues.
    pub parent: Option<&'a Parent>,
    /// The length of its delta from that, if the writer has one.
    pub delta_len: Option<usize>,
}

impl Load<'_> {
    /// How long it should take, to judge by the last whole extents.
    fn expected(&self, outlook: &Outlook) -> Option<Duration> {
        // Deltas share the link with more others than whole extents do, and a long one takes seconds on a healthy store.
        let share = |delta_len: usize| delta_len as f64 / f64::from(self.len) * DELTAS_PER_WHOLE_IN_FLIGHT;
        Some(outlook.pace.slowest_whole?.mul_f64(self.delta_len.map_or(1.0, share)))
    }

    /// How long all stores may be silent before one more is asked to be a holder.
    pub(super) fn slow_after(&self, outlook: &Outlook) -> Duration {
        let margin = if self.parent.is_some() { Margin::PUT_ON_A_CHAIN } else { Margin::WHOLE_PUT };
        match self.expected(outlook) {
            None if self.delta_len.is_none() => WHOLE_SLOW_AT_FIRST,
            expected => margin.over(expected.unwrap_or_default()),
        }
    }

    /// How long a holder may take over the delta before a stand-in is asked too.
    pub(super) fn late_after(&self, outlook: &Outlook) -> Duration {
        outlook.pace.late_after(self.delta_len.unwrap_or(0), self.expected(outlook).unwrap_or(DELTA_AT_FIRST))
    }

    /// If it has a delta, the stores on which that continues the chain.
    pub(super) fn holders_of_chain(&self, outlook: &Outlook) -> Option<Vec<StoreEntry>> {
        outlook.holders_of_chain(self.index, self.parent.filter(|_| self.delta_len.is_some())?)
    }

    /// The best store for one more copy, given where the `other_copies` are and where stores have `failed`.
    pub(super) fn best_store(
        &self,
        (outlook, now): (&Outlook, Instant),
        other_copies: &[&Place],
        failed: &[&Place],
        allowed: impl Fn(&StoreEntry) -> bool,
    ) -> Option<StoreEntry> {
        let (sender, extent) = (outlook.sender(), self.index + outlook.host.spread);
        let preferred = &match self.parent {
            Some(parent) => outlook.preferred_for_chain(self.index, parent),
            None => outlook.stores.dealt(&sender, outlook.copies, extent, self.turn + outlook.host.spread),
        };
        let wish = Wish { near: sender.place, extent, preferred, other_copies, failed };
        outlook.stores.choose(&wish, allowed, |id| outlook.pace.stores.has_failed(now, &id)).cloned()
    }
}
