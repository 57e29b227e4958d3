//! Noticing that a rank is gone, so that the others don't wait for ever.
//!
//! Each rank keeps a call open, and sends another when it is answered. A process that dies hangs up. One
//! that is paused or cut off only falls silent, and gets longer.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::{
    Error, ErrorCode, ErrorKind, Hash, Result,
    timing::{ATTEND_FOR, RANK_HANGUP_GRACE, RANK_SILENT_WHILE_AWAITED},
};

use super::{
    Call, Pending, Step, durability, levelling::Levelling, nodes::Nodes, predecessor, publishing::Publishes,
};
use reshard_catalog::Command;
use reshard_wire::{
    ExtentId, Inventory, PublishId, Time,
    launch::RELAUNCH,
    limits::check_rank,
    message::{CatalogResponse, Opening},
};

/// How long a silent rank keeps an idle group open: long enough for a debugger.
const SILENT_WHILE_IDLE: Duration = Duration::from_secs(3600);
/// How often the stores' inventories are searched for publishes that have begun.
const LOOK_AT_STORES_EVERY: Duration = Duration::from_secs(5);
/// The most of a rank's own reason that goes into the log, and to every other rank.
const MAX_REASON_CHARS: usize = 2000;

#[derive(Clone, Copy, Debug)]
struct Rank {
    heard: Time,
    call: Option<Call>,
    hung_up: Option<Time>,
    reopened: Option<Time>,
}

impl Rank {
    /// Why the rank counts as lost, if it does.
    fn lost(&self, now: Time, awaited: bool) -> Option<&'static str> {
        let past_grace = |since: Option<Time>| since.is_some_and(|since| now > since + RANK_HANGUP_GRACE);
        let silence = if awaited { RANK_SILENT_WHILE_AWAITED } else { SILENT_WHILE_IDLE };
        if past_grace(self.hung_up) {
            Some("has exited or lost its connection")
        } else if awaited && past_grace(self.reopened) {
            Some("has opened a new writer")
        } else {
            (now > self.heard + silence).then_some("has been silent for too long")
        }
    }
}

#[derive(Debug)]
struct Attendee {
    group: u64,
    rank: u32,
    /// When to answer, even if the stores are the same.
    due: Time,
    stores: Hash,
}

#[derive(Debug, Default)]
pub(super) struct Presence {
    groups: BTreeMap<u64, Vec<Rank>>,
    attendees: BTreeMap<Call, Attendee>,
    /// The publishes of which stores had extents at the last look, and the time of the next look.
    stored: (BTreeSet<PublishId>, Time),
}

/// The entry that ends a group because of one rank.
pub(super) fn end(group: u64, rank: u32, kind: ErrorKind, reason: &str) -> Command {
    end_for(group, rank, Error::new(kind, reason))
}

/// The other ranks get the code only if it is true of the group. One about this rank's connection would mislead them.
pub(super) fn end_for(group: u64, rank: u32, Error { kind, code, message: reason }: Error) -> Command {
    let reason = format!(
        "the writer group has ended: rank {rank} {reason:.MAX_REASON_CHARS$}; open a new writer on every rank"
    );
    let code = if matches!(code, ErrorCode::TensorsChanged | ErrorCode::Diverged) {
        code
    } else {
        ErrorCode::General
    };
    Command::EndGroup { group, reason: Error::new(kind, reason).with_code(code) }
}

/// Why a launch is over. `reason` completes "rank N ...".
pub(super) fn end_of_launch(rank: u32, reason: &str) -> Error {
    Error::invalid(format!("the launch is over: rank {rank} {reason:.MAX_REASON_CHARS$}; {RELAUNCH}"))
}

impl Presence {
    fn ranks(&mut self, step: &Step, group: u64, world_size: usize) -> &mut Vec<Rank> {
        let fresh = Rank { heard: step.now, call: None, hung_up: None, reopened: None };
        self.groups.entry(group).or_insert_with(|| vec![fresh; world_size])
    }

    pub fn attend(&mut self, step: &mut Step, call: Call, group: u64, rank: u32, stores: Hash) -> Result<()> {
        let world_size = step.catalog.group(group)?.sealed.tokens.len();
        check_rank(rank, world_size as u32)?;
        let state = &mut self.ranks(step, group, world_size)[rank as usize];
        (state.heard, state.call, state.hung_up) = (step.now, Some(call), None);
        self.attendees.insert(call, Attendee { group, rank, due: step.now + ATTEND_FOR, stores });
        Ok(())
    }

    /// Has the rank whose next extent would follow this one told of its new holder.
    pub fn note_move(&mut self, step: &Step, extent: ExtentId) {
        let catalog = step.catalog;
        let Some((name, _)) = catalog.name_of(extent.publish) else { return };
        let Some(group) = catalog.models[name].group else { return };
        let extents = &catalog.groups[&group].sealed.extents;
        for attendee in self.attendees.values_mut().filter(|attendee| attendee.group == group) {
            if extents[attendee.rank as usize].contains(&extent.index) {
                attendee.due = step.now;
            }
        }
    }

    /// A rank that opens again will publish no more in its old group.
    pub fn note_opening(&mut self, step: &Step, opening: &Opening) {
        let Some(id) = step.catalog.models.get(&opening.model).and_then(|model| model.group) else { return };
        let sealed = &step.catalog.groups[&id].sealed;
        // A late copy of an opening that has had its group says nothing of the rank's present one.
        let is_new = || step.catalog.group_with(opening.rank, opening.token).is_none();
        let is_member = sealed.members.as_ref().is_some_and(|members| {
            members.launch == opening.launch
                && members.check(opening.rank, opening.world_size, opening.process).is_ok()
        });
        if is_member && is_new() {
            self.ranks(step, id, sealed.tokens.len())[opening.rank as usize].reopened.get_or_insert(step.now);
        }
    }

    pub fn hangup(&mut self, step: &Step, call: Call) {
        let Some(attendee) = self.attendees.remove(&call) else { return };
        let rank = self.groups.get_mut(&attendee.group).map(|ranks| &mut ranks[attendee.rank as usize]);
        if let Some(rank) = rank.filter(|rank| rank.call == Some(call)) {
            rank.hung_up = Some(step.now);
        }
    }

    pub fn tick(&mut self, step: &mut Step, nodes: &Nodes, publishes: &Publishes, levelling: &Levelling) {
        self.answer(step, nodes, levelling);
        let catalog = step.catalog;
        if step.now >= self.stored.1 {
            let inventories = catalog.stores.keys().filter_map(|id| nodes.inventory(step, *id));
            self.stored =
                (inventories.flat_map(Inventory::publishes).collect(), step.now + LOOK_AT_STORES_EVERY);
        }
        self.groups.retain(|id, _| catalog.groups.get(id).is_some_and(|group| group.ended.is_none()));
        for (&id, group) in catalog.groups.iter().filter(|(_, group)| group.ended.is_none()) {
            let open = publishes.open_in(catalog, id);
            // Its receipts may have gone to an earlier leader, and dead ranks don't send them again.
            let has_begun =
                open.is_some() || self.stored.0.contains(&PublishId { group: id, sequence: group.committed });
            let ranks = (0..).zip(self.ranks(step, id, group.sealed.tokens.len()).iter());
            let mut unfinished = ranks.filter(|(rank, _)| !open.is_some_and(|open| open.has_closed(*rank)));
            let lost = unfinished.find_map(|(rank, state)| Some((rank, state.lost(step.now, has_begun)?)));
            if let Some((rank, reason)) = lost {
                // Forgetting the ranks keeps this from being proposed again on every tick.
                self.groups.remove(&id);
                step.propose(Pending::Nothing, end(id, rank, ErrorKind::Conflict, reason));
            }
        }
    }

    /// Answers the calls that are old, or have news.
    fn answer(&mut self, step: &mut Step, nodes: &Nodes, levelling: &Levelling) {
        if self.attendees.is_empty() {
            return;
        }
        let (catalog, stores) = (step.catalog, nodes.stores(step));
        let epoch = stores.epoch();
        self.attendees.retain(|call, attendee| {
            let response = match catalog.group(attendee.group).map(|group| (group, &group.ended)) {
                Err(error) => Err(error),
                Ok((_, Some(reason))) => Err(reason.clone()),
                Ok(_) if attendee.stores == epoch && step.now < attendee.due => return true,
                Ok((group, None)) => Ok(CatalogResponse::Attended {
                    stores: (attendee.stores != epoch).then(|| stores.clone()),
                    durability: durability(catalog, &group.sealed.model),
                    copies: catalog.copies(&group.sealed.model),
                    predecessor: predecessor::of(catalog, &group.sealed, attendee.rank),
                    shifts: levelling.shifts_of(&group.sealed, attendee.rank),
                }),
            };
            step.reply(*call, response);
            false
        });
    }
}
