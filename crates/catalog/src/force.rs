//! What a forced majority does to the catalog.

use reshard_base::{Era, Error, FeatureLevels};

use super::{Catalog, Command, Outcome, numbering};
use reshard_wire::{Selector, limits::MAX_NAME_BYTES};
use reshard_wire::{
    change::Change,
    limits::{BAND, GROUPS_PER_ERA},
};

const STAND_IN_PREFIX: &str = "in-doubt.";

impl Catalog {
    /// Opens `era`, in which no name that the lost voters may have given out is used again, and ends all writer groups.
    ///
    /// The log went on with the commands `in_doubt`. The lost voters may have committed them, or others in their place.
    pub fn force(&mut self, era: Era, in_doubt: impl IntoIterator<Item = Command>) {
        let mut supposed = self.clone();
        for command in in_doubt {
            // A retry changes nothing, and a command that is refused here would have been refused by any voter.
            let is_retry = supposed.has_decided(&command);
            if let (Ok(outcome), false) = (supposed.apply(command.clone()), is_retry) {
                self.salvage(command, outcome, &supposed);
            }
        }
        self.keep_holds(&supposed);
        self.keep_pinned(&supposed);
        self.divert_bids(&supposed);
        let reason = Error::conflict(
            "a forced majority of the voters has ended this writer group, and its last publish may be lost or parked; \
             start the trainer again, to open a new writer in a new launch",
        );
        for group in Vec::from_iter(self.groups.keys().copied()) {
            self.end_group(group, reason.clone());
        }
        self.end_claims(&supposed);
        self.skip_lost_names(era);
        // The result is a snapshot that every later voter starts from, so this needs no entry.
        self.raise_level(FeatureLevels::own().lowest);
        self.note_force_in_archives();
    }

    fn has_decided(&self, command: &Command) -> bool {
        match command {
            Command::Commit(commit) => self.outcome(commit.publish) != Ok(None),
            Command::Change { request, .. } | Command::Revert { request, .. } => {
                self.outcome_of(*request).is_some()
            }
            _ => false,
        }
    }

    /// Takes from a command in doubt only what can't lose data or give a number out. The rest is dropped, as if it had
    /// never arrived. `supposed` has applied it and those before it.
    fn salvage(&mut self, command: Command, outcome: Outcome, supposed: &Self) {
        match (command, outcome) {
            (Command::Commit(commit), Outcome::Version(number)) => {
                let model = &supposed.name_of(commit.publish).expect("it has just committed").0;
                self.park(supposed, model, number);
                commit.options.pin.into_iter().for_each(|name| self.keep_pin(supposed, model, number, name));
            }
            // Stores may have written files of that level, and the commands after it may need it.
            (command @ Command::RaiseLevel { .. }, _) => _ = self.apply(command),
            (Command::Save(publishes), _) => publishes.into_iter().for_each(|it| self.salvage_save(it)),
            (Command::Revert { model, .. }, Outcome::Version(number)) => self.park(supposed, &model, number),
            (Command::Change { change, .. }, _) => match change {
                Change::Pin { model, version, name }
                | Change::MovePin { model, version, name }
                | Change::BidForPin { model, version, name } => {
                    self.keep_pin(supposed, &model, version, name)
                }
                Change::Revoke(credential) => self.revoke(credential),
                _ => {}
            },
            (
                command @ (Command::RegisterStore { .. }
                | Command::Move { .. }
                | Command::AddHolder { .. }
                | Command::Revoke { .. }),
                _,
            ) => _ = self.apply(command),
            _ => {}
        }
    }

    /// Gives a pin in doubt to its parked commit, or to its version. Moving it would be a removal from another.
    fn keep_pin(&mut self, supposed: &Self, name: &str, number: u64, pin: String) {
        let level = self.feature_level();
        match self.models.get_mut(name).filter(|model| model.versions.contains_key(&number)) {
            Some(model) => _ = model.pin(number, pin, level),
            None => self.pin_parked(supposed.models[name].versions[&number].info.publish, pin),
        }
    }

    /// Takes the holds in doubt that are still open, on versions that keep their numbers.
    fn keep_holds(&mut self, supposed: &Self) {
        for (id, hold) in &supposed.holds {
            _ = self.hold(*id, &Selector::Number(hold.version), hold.clone());
        }
    }

    /// A pin whose move is in doubt stays where it was. Another pin keeps the version that it may have moved to.
    fn keep_pinned(&mut self, supposed: &Self) {
        for (name, model) in &mut self.models {
            let supposed = &supposed.models[name];
            let moved = supposed.pins.by_name().iter().map(|(pin, number)| (*number, pin.clone()));
            let is_in_doubt = |(number, pin): &(u64, String)| {
                supposed.is_acknowledged(*number)
                    && !matches!(model.unchecked_move(*number, pin), Ok(Some(_)))
            };
            for (number, pin) in Vec::from_iter(moved.chain(supposed.saving.all_bids().filter(is_in_doubt))) {
                if model.pins.get(&pin) != Some(number) && model.resolve(&Selector::Number(number)).is_ok() {
                    model.insert_pin(stand_in(number, &pin), number);
                }
            }
        }
    }

    /// A later call may have ended any bid, in an entry that is in doubt or lost. So none takes its name from another
    /// version. A name that no version has is left to the one that was last given it.
    fn divert_bids(&mut self, supposed: &Self) {
        for (name, model) in &mut self.models {
            let supposed = &supposed.models[name];
            for (number, pin) in Vec::from_iter(model.saving.all_bids()) {
                let last =
                    supposed.saving.heir_of(&pin).or(supposed.pins.get(&pin)).or(model.saving.heir_of(&pin));
                if model.pins.get(&pin).or(last) != Some(number) {
                    let stand_in = stand_in(number, &pin);
                    let refusal = Error::conflict(format!(
                        "a forced majority of the voters has ended the move of pin {pin:?} to version {number} of model \
                         {name:?}; move it again, and unpin {stand_in:?}"
                    ));
                    model.divert_bid((number, pin), stand_in, refusal);
                }
            }
            model.settle_superseded();
        }
    }

    /// Passes over the group ids and the version numbers that lost voters, or any era before `era`, may have given out.
    ///
    /// If a group's id were given out again, the lost group's ranks, which may still run, would publish into the new
    /// group.
    fn skip_lost_names(&mut self, era: Era) {
        // The ids start as far into their share as the numbers do, which is about four ids a second.
        let head_start = numbering::head_start(era) / (BAND / GROUPS_PER_ERA + 1);
        let least = era.number.saturating_mul(GROUPS_PER_ERA).saturating_add(head_start);
        self.last_group = (self.last_group + GROUPS_PER_ERA).max(least);
        self.numbering.leap(era, &self.models);
    }

    /// Drops what only meant something to the credentials of the cluster that this catalog is restored from.
    pub fn forget_clients(&mut self) {
        self.release(&Vec::from_iter(self.holds.keys().copied()));
        self.revoked.clear();
        self.warrants.clear();
    }
}

/// The pin that keeps a version to which `pin` may have moved.
fn stand_in(number: u64, pin: &str) -> String {
    let mut name = format!("{STAND_IN_PREFIX}{number}.{pin}");
    name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
    name
}

pub(super) fn is_stand_in(pin: &str) -> bool {
    pin.starts_with(STAND_IN_PREFIX)
}
