//! Leaving a sick keeper at a site without the stores. See `journal/bugs/sick-far-keeper-delays-its-site.md`.
//!
//! While many keepers are late, they wait for the link between the sites. Once most have finished, the last have that link
//! to themselves. If they then take much longer than their share explains, they are sick or have most of the change. Only a
//! spare can show which, so the host asks that, and remembers the outcome. See also `journal/spare-keepers.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::timing::SOURCE_LATE_AT_LEAST;

use super::{
    scheduler::{Circumstances, Scheduler},
    source::SourceId,
    takeover::REVIEW_EVERY,
};
use reshard_wire::{Time, message::Tier};

/// A sound keeper may need this many round trips more than the others, to connect or to get a lost packet again.
const SPARE_ROUND_TRIPS: u32 = 4;
/// The last keepers are at most one in this many, or a single one.
const KEEPERS_PER_LAST_ONE: usize = 4;
/// With the link to themselves, they get this many times what their share took the others,
const TIMES_THEIR_SHARE: f64 = 2.0;
/// but at least this part of the others' time, and no more than all of it for patches, whose weights don't tell their bytes.
const LEAST_PART: f64 = 0.2;
/// A spare that was asked in vain is tried again after a dozen transfers or more, since the keeper may be sick by then.
const FADES_BY_ONE_IN: u32 = 16;

/// What came of leaving keepers. It passes from one of a host's transfers to the next.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hindsight {
    /// The keepers whose spares were quicker in the last transfer.
    pub sick: Vec<String>,
    /// Those of them that the whole site should pass over. A whole version fills sound keepers' links too, so there a keeper
    /// must be sick twice in a row.
    pub slow: Vec<String>,
    /// What a spare took that was no quicker, for whole versions and for patches. It fades, and sooner if transfers are short.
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
    tail: Option<Tail>,
    /// When each was left, and the time within which its spares would prove it sick.
    left: Vec<(SourceId, Time, Duration)>,
}

/// The end of a transfer, in which only a few keepers are waited for.
#[derive(Clone, Debug)]
struct Tail {
    /// Those of them that haven't been left.
    keepers: BTreeSet<SourceId>,
    /// Since when they have had the link to themselves, and for how long they may.
    since: Time,
    due: Duration,
}

impl Scheduler {
    /// The hindsight for the next transfer, once this one is complete. It is `None` if no keeper crossed for this one.
    pub fn next_hindsight(&self) -> Option<Hindsight> {
        let KeeperPace { began, came, left, takes_patches, .. } = &self.keeper_pace;
        let (began, ended) = ((*began)?, came.values().map(|(_, at)| *at).max()?);
        let mut next = Hindsight { in_vain: self.hindsight.in_vain, ..Hindsight::default() };
        let in_vain = &mut next.in_vain[usize::from(*takes_patches)];
        *in_vain = ended.saturating_sub(began).clamp(*in_vain / 2, *in_vain - *in_vain / FADES_BY_ONE_IN);
        for &(keeper, at, proof) in left {
            match ended.saturating_sub(at) {
                took if took < proof => next.sick.push(self.sources[keeper].address.clone()),
                took => *in_vain = took.max(*in_vain),
            }
        }
        let is_slow = |keeper: &&String| *takes_patches || self.hindsight.sick.contains(keeper);
        next.slow = next.sick.iter().filter(is_slow).cloned().collect();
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
        // Once none of a tail's keepers is waited for, their spares are the last.
        let is_over = |tail: &Tail| {
            self.missing()
                .all(|it| self.keepers_of(it).next().is_none_or(|keeper| !tail.keepers.contains(&keeper)))
        };
        if self.keeper_pace.tail.as_ref().is_none_or(is_over) {
            self.keeper_pace.tail = self.last_keepers().map(|keepers| self.tail_of(began, keepers));
        }
        let Some(Tail { keepers, since, due }) = self.keeper_pace.tail.clone() else { return };
        let alone = now - since;
        for keeper in keepers.into_iter().filter(|_| circumstances.has_room) {
            // Until this host has asked the keeper itself, the delay may be a relay's.
            let waited = self.sources[keeper].busy_for(now).min(alone);
            let was_sick = self.hindsight.sick.contains(&self.sources[keeper].address);
            let margin =
                if was_sick { Duration::ZERO } else { SPARE_ROUND_TRIPS * self.far_window.round_trip };
            if waited > SOURCE_LATE_AT_LEAST + margin && (was_sick || alone > due) {
                // A spare starts afresh, so with a sound keeper it takes longer than that has had the link to itself.
                self.keeper_pace.left.push((keeper, now, if was_sick { now - began } else { alone }));
                self.keeper_pace.tail.iter_mut().for_each(|tail| _ = tail.keepers.remove(&keeper));
                self.turn_from(now, keeper);
            }
        }
    }

    /// The keepers of all that is missing, if they are few and each parcel has a spare to turn to.
    fn last_keepers(&self) -> Option<BTreeSet<SourceId>> {
        let (came, mut last) = (&self.keeper_pace.came, BTreeSet::new());
        for parcel in self.missing() {
            let mut keepers = self.keepers_of(parcel);
            last.insert(keepers.next().filter(|_| keepers.next().is_some())?);
            if last.len() > 1 + came.len() / KEEPERS_PER_LAST_ONE {
                return None;
            }
        }
        let all = came.len() + last.iter().filter(|keeper| !came.contains_key(keeper)).count();
        (last.len() <= (all / KEEPERS_PER_LAST_ONE).max(1)).then_some(last)
    }

    /// The tail of a transfer that `began` then, and that misses only the parcels of the `last` keepers.
    fn tail_of(&self, began: Time, last: BTreeSet<SourceId>) -> Tail {
        let KeeperPace { came, came_directly, takes_patches, .. } = &self.keeper_pace;
        let others = || came.iter().filter(|(keeper, _)| !last.contains(keeper)).map(|(_, came)| *came);
        let since = others().fold(began, |since, (_, at)| since.max(at));
        // A sick keeper may have been the others' relay too, and what that cost says nothing of the link.
        let direct = came_directly.iter().filter(|(keeper, _)| !last.contains(keeper));
        let others_took = direct.map(|(_, at)| *at).max().unwrap_or(since).saturating_sub(began);
        let missing: u64 = self.parcels.values().map(|parcel| parcel.weight).sum();
        let due = match (others().map(|(weight, _)| weight).sum::<u64>(), takes_patches) {
            // Nothing tells how long a whole version may take.
            (0, false) => Duration::MAX,
            (came, _) => {
                let share = missing as f64 / came.max(1) as f64;
                let most = if *takes_patches { 1.0 } else { share.max(1.0) };
                others_took.mul_f64((TIMES_THEIR_SHARE * share).clamp(LEAST_PART, most))
            }
        };
        Tail { keepers: last, since, due: due.max(2 * self.hindsight.in_vain[usize::from(*takes_patches)]) }
    }
}
