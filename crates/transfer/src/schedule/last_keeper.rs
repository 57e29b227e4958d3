//! Leaving a sick keeper at a site without the stores. See `journal/bugs/sick-far-keeper-delays-its-site.md`.
//!
//! While many keepers are late, they wait for the link between the sites. Once the others have finished, the last has that link
//! to itself. If it then takes as long again, it is sick or has most of the change. Only its second can show which, so the
//! host asks that, and remembers the outcome.

use std::{collections::BTreeMap, time::Duration};

use reshard_base::timing::SOURCE_LATE_AT_LEAST;

use super::{
    scheduler::{Circumstances, Scheduler},
    source::SourceId,
    takeover::REVIEW_EVERY,
};
use reshard_wire::{Time, message::Tier};

/// A sound keeper may need this many round trips more than the others, to connect or to get a lost packet again.
const SPARE_ROUND_TRIPS: u32 = 4;
/// A second that was asked in vain is tried again after a dozen transfers or more, since the keeper may be sick by then.
const FADES_BY_ONE_IN: u32 = 16;

/// What came of leaving keepers. It passes from one of a host's transfers to the next.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hindsight {
    /// The keepers whose seconds were quicker in the last transfer.
    pub sick: Vec<String>,
    /// What a second took that was no quicker, for whole versions and for patches. It fades, and sooner if transfers are short.
    in_vain: [Duration; 2],
}

/// How the keepers of one transfer have done.
#[derive(Debug, Default)]
pub(super) struct KeeperPace {
    /// Since when this host has wanted and located every parcel.
    began: Option<Time>,
    takes_patches: bool,
    next_review: Time,
    /// The weight that has come of each keeper's extents, through relays too, and when the last did.
    came: BTreeMap<SourceId, (u64, Time)>,
    /// When the last of each keeper's parcels came for which that keeper was this host's first choice.
    came_directly: BTreeMap<SourceId, Time>,
    left: Vec<(SourceId, Time)>,
}

impl Scheduler {
    /// The hindsight for the next transfer, once this one is complete. It is `None` if no keeper crossed for this one.
    pub fn next_hindsight(&self) -> Option<Hindsight> {
        let KeeperPace { began, came, left, takes_patches, .. } = &self.keeper_pace;
        let (began, ended) = ((*began)?, came.values().map(|(_, at)| *at).max()?);
        let mut next = Hindsight { sick: Vec::new(), in_vain: self.hindsight.in_vain };
        let in_vain = &mut next.in_vain[usize::from(*takes_patches)];
        *in_vain = ended.saturating_sub(began).clamp(*in_vain / 2, *in_vain - *in_vain / FADES_BY_ONE_IN);
        for &(keeper, at) in left {
            match ended.saturating_sub(at) {
                took if took < at - began => next.sick.push(self.sources[keeper].address.clone()),
                took => *in_vain = took.max(*in_vain),
            }
        }
        Some(next)
    }

    /// A keeper that was sick in the last transfer is tried again as a keeper, which is trial enough.
    pub(super) fn is_sick_relay(&self, source: SourceId) -> bool {
        let source = &self.sources[source];
        source.tier == Tier::Relay && self.hindsight.sick.contains(&source.address)
    }

    /// The keepers that may yet fetch a parcel from another site, best first. One that is being asked for it comes first, even
    /// if a new table has dealt the extent to another since.
    fn keepers_of(&self, parcel: u32) -> impl Iterator<Item = SourceId> {
        let (must_cross, asked) = (self.must_cross(parcel), self.asked_for(parcel));
        let all = asked.into_iter().chain(self.untried(parcel).filter(move |source| Some(*source) != asked));
        all.filter(move |source| must_cross && self.sources[*source].tier == Tier::Keeper)
    }

    pub(super) fn credit_keeper(&mut self, now: Time, parcel: u32) {
        let Some(keeper) = self.must_cross(parcel).then(|| self.keepers_of(parcel).next()).flatten() else {
            return;
        };
        let came = self.keeper_pace.came.entry(keeper).or_default();
        *came = (came.0 + self.parcels[&parcel].weight, now);
        if self.parcels[&parcel].assigned_to == Some(keeper) {
            self.keeper_pace.came_directly.insert(keeper, now);
        }
    }

    pub(super) fn leave_last_keeper(&mut self, now: Time, circumstances: Circumstances) {
        if !circumstances.is_all_located || !self.is_eager || now < self.keeper_pace.next_review {
            return;
        }
        self.keeper_pace.next_review = now + REVIEW_EVERY;
        self.keeper_pace.takes_patches = circumstances.takes_patches;
        let began = *self.keeper_pace.began.get_or_insert(now);
        let Some(last) = self.last_keeper() else { return };
        if circumstances.has_room && self.is_overdue(now, began, last, circumstances.takes_patches) {
            self.keeper_pace.left.push((last, now));
            self.turn_from(now, last);
        }
    }

    /// The keeper of all that is missing, if there is one and each parcel has a second to turn to.
    fn last_keeper(&self) -> Option<SourceId> {
        let mut firsts = self.missing().map(|parcel| {
            let mut keepers = self.keepers_of(parcel);
            keepers.next().filter(|_| keepers.next().is_some())
        });
        let last = firsts.next()??;
        firsts.all(|first| first == Some(last)).then_some(last)
    }

    fn is_overdue(&self, now: Time, began: Time, last: SourceId, takes_patches: bool) -> bool {
        let others =
            || self.keeper_pace.came.iter().filter(|(keeper, _)| **keeper != last).map(|(_, came)| *came);
        let alone_since = others().fold(began, |since, (_, at)| since.max(at));
        // The sick keeper may have been the others' relay too, and what that cost says nothing of the link.
        let direct = self.keeper_pace.came_directly.iter().filter(|(keeper, _)| **keeper != last);
        let others_took = direct.map(|(_, at)| *at).max().unwrap_or(alone_since).saturating_sub(began);
        // Until this host has asked the keeper itself, the delay may be a relay's.
        let (keeper, alone) = (&self.sources[last], now - alone_since);
        let waited = keeper.busy_for(now).min(alone);
        if self.hindsight.sick.contains(&keeper.address) {
            return waited > SOURCE_LATE_AT_LEAST;
        }
        // A patch's weight doesn't tell its bytes.
        let missing: u64 = self.parcels.values().map(|parcel| parcel.weight).sum();
        let came: u64 = if takes_patches { missing } else { others().map(|(weight, _)| weight).sum() };
        waited > 2 * SOURCE_LATE_AT_LEAST + SPARE_ROUND_TRIPS * self.far_window.round_trip
            && alone.mul_f64((came as f64 / missing as f64).min(1.0)) > others_took
            && now - began > 2 * self.hindsight.in_vain[usize::from(takes_patches)]
    }
}
