//! The pins that versions are yet to get. `journal/claims-on-pins.md` has the reasons.
//!
//! A call that can't name its version at once logs a *bid*, which keeps the version. Bids for one pin are in the order of
//! the log. One that is fulfilled ends those before it, and one that fails ends no other. None takes the name from a
//! version that has a later bid: it is *held back* until that one is decided.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::{Range, RangeBounds},
};

use reshard_base::{Error, Result, wire::is_default};
use serde::{Deserialize, Serialize};

use super::{Catalog, Model, orphans::Orphan, saving::Saving};
use reshard_wire::{PublishId, Selector};

/// How many of a model's refused moves are remembered, for callers that ask late.
const REFUSALS_KEPT: usize = 256;

/// A bid's place in the log: the model's latest version then, and the number of the call. A publish has 0 for that.
pub(super) type Turn = (u64, u64);

/// A version's number, and a pin.
type Key = (u64, String);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Bid {
    turn: Turn,
    /// The call since which it waits for a saved version to be read back. Without one, it waits for its version's saving,
    /// or is held back.
    unchecked_since: Option<u64>,
    /// Whether its version isn't acknowledged, and a newer crowded one has a later bid. This one then keeps nothing, so a
    /// lost rack doesn't stop retention.
    is_overtaken: bool,
}

/// A model's bids, apart from those of its unsaved versions' own publishes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Bids {
    waiting: BTreeMap<Key, Bid>,
    /// How many calls have made one.
    calls: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    refused: VecDeque<(Key, Error)>,
}

fn on(number: u64) -> Range<Key> {
    (number, String::new())..(number + 1, String::new())
}

impl Bids {
    /// Takes over a publish's bid, when its version is no longer unsaved.
    pub fn adopt(&mut self, number: u64, pin: String) {
        self.waiting.entry((number, pin)).or_insert(Bid { turn: (number, 0), ..Bid::default() });
    }

    /// A call has asked for this pin again, or has set it.
    pub fn forget_refusal(&mut self, number: u64, pin: &str) {
        self.refused.retain(|((refused, name), _)| *refused != number || name != pin);
    }
}

impl Saving {
    /// The pins that keep a version until it gets them.
    pub fn pins_for(&self, number: u64) -> impl Iterator<Item = &String> {
        let others = self.bids.waiting.range(on(number)).filter(|(_, bid)| !bid.is_overtaken);
        self.unsaved.get(&number).into_iter().flatten().chain(others.map(|((_, pin), _)| pin))
    }

    /// Every bid's version and pin.
    pub fn all_bids(&self) -> impl Iterator<Item = Key> {
        let by_publish = self.unsaved.iter().filter_map(|(number, pin)| Some((*number, pin.clone()?)));
        by_publish.chain(self.bids.waiting.keys().cloned())
    }

    /// The versions with a bid for this pin.
    fn heirs(&self, pin: &str) -> impl Iterator<Item = (Turn, u64)> {
        let by_publish = self.unsaved.iter().filter(move |(_, name)| name.as_deref() == Some(pin));
        let others = self.bids.waiting.iter().filter(move |((_, name), _)| name == pin);
        let others = others.map(|((number, _), bid)| (bid.turn, *number));
        by_publish.map(|(number, _)| ((*number, 0), *number)).chain(others)
    }

    /// The version with the last bid for this pin.
    pub fn heir_of(&self, pin: &str) -> Option<u64> {
        self.heirs(pin).max().map(|(_, number)| number)
    }

    /// Ends the bids of these turns, since a later call has decided on the pin.
    pub fn cancel_pin(&mut self, pin: &str, turns: impl RangeBounds<Turn>) {
        self.bids.waiting.retain(|(_, name), bid| name != pin || !turns.contains(&bid.turn));
        for (number, name) in &mut self.unsaved {
            name.take_if(|name| name == pin && turns.contains(&(*number, 0)));
        }
        self.orphans.cancel(pin, &turns);
    }

    /// Ends a version's bids, and returns their pins.
    pub fn take_pins(&mut self, number: u64) -> Vec<String> {
        let taken = self.bids.waiting.extract_if(on(number), |_, _| true);
        let pins = Vec::from_iter(taken.map(|((_, pin), _)| pin));
        pins.iter().for_each(|pin| self.note_overtaken(pin));
        pins
    }

    /// Has the bids of a crowded version outlive it.
    pub fn orphan_bids(&mut self, number: u64, publish: PublishId) {
        for ((_, pin), bid) in self.bids.waiting.range(on(number)) {
            self.orphans.add(pin, bid.turn, number, publish);
        }
    }

    /// Ends the orphans that no later bid is left to end, and returns them with their pins.
    pub fn take_failed_orphans(&mut self) -> Vec<(String, Orphan)> {
        let mut orphans = std::mem::take(&mut self.orphans);
        let failed = orphans.take_failed(|pin| self.heirs(pin).map(|(turn, _)| turn).max());
        self.orphans = orphans;
        failed
    }

    fn note_overtaken(&mut self, pin: &str) {
        let mut last_of_newer = None;
        for ((number, _), bid) in self.bids.waiting.iter_mut().rev().filter(|((_, it), _)| it == pin) {
            let is_acknowledged = !self.crowded.contains(number) && !self.unsaved.contains_key(number);
            bid.is_overtaken = !is_acknowledged && Some(bid.turn) < last_of_newer;
            last_of_newer = last_of_newer.max(self.crowded.contains(number).then_some(bid.turn));
        }
    }
}

impl Model {
    /// The moves that wait for a saved version to be read back: the version and the pin.
    pub fn unchecked_moves(&self) -> impl Iterator<Item = (u64, &String)> {
        let unchecked = self.saving.bids.waiting.iter().filter(|(_, it)| it.unchecked_since.is_some());
        unchecked.map(|((number, pin), _)| (*number, pin))
    }

    /// The call since which such a move waits, if it does, or why it was refused.
    pub fn unchecked_move(&self, number: u64, pin: &str) -> Result<Option<u64>> {
        let (Bids { waiting, refused, .. }, key) = (&self.saving.bids, (number, pin.to_owned()));
        match refused.iter().find(|(it, _)| *it == key) {
            Some((_, refusal)) => Err(refusal.clone()),
            None => Ok(waiting.get(&key).and_then(|bid| bid.unchecked_since)),
        }
    }

    /// The versions that a change of this pin may let go.
    pub(super) fn kept_by(&self, pin: &str) -> Vec<u64> {
        self.saving.heirs(pin).map(|(_, number)| number).chain(self.pins.get(pin)).collect()
    }

    /// Has a version get a pin once it is acknowledged, or, if it is already, once it has been read back again.
    pub(super) fn bid_for_pin(&mut self, number: u64, pin: String) -> Result<()> {
        self.resolve(&Selector::Number(number))?;
        // Nothing would be left to decide, and a new bid would have a repeated call's read-back start over.
        if self.pins.get(&pin) == Some(number) && self.kept_by(&pin).iter().all(|it| *it == number) {
            self.set_pin(number, pin);
            return Ok(());
        }
        let is_acknowledged = self.is_acknowledged(number);
        let bids = &mut self.saving.bids;
        bids.forget_refusal(number, &pin);
        bids.calls += 1;
        let bid = bids.waiting.entry((number, pin)).or_default();
        (bid.turn, bid.is_overtaken) = ((self.latest, bids.calls), false);
        // A caller that repeats its call after each timeout doesn't make the read-back start over.
        bid.unchecked_since = bid.unchecked_since.or(is_acknowledged.then_some(bids.calls));
        if self.awaits_racks(number) {
            self.give_pins(number);
        }
        Ok(())
    }

    /// Gives a version that has just been saved its pins, and returns the versions that those kept. One that is crowded
    /// only overtakes their older heirs, and becomes due for the archive.
    pub(super) fn give_pins(&mut self, number: u64) -> Vec<u64> {
        let pins = Vec::from_iter(self.saving.bids.waiting.range(on(number)).map(|((_, it), _)| it.clone()));
        if !self.saving.crowded.contains(&number) {
            return pins.into_iter().flat_map(|pin| self.fulfil(number, pin)).collect();
        }
        pins.iter().for_each(|pin| self.saving.note_overtaken(pin));
        if !pins.is_empty() {
            _ = self.archive_now(number);
        }
        Vec::new()
    }

    /// Returns the versions that the pin kept.
    fn fulfil(&mut self, number: u64, pin: String) -> Vec<u64> {
        let (kept, waiting) = (self.kept_by(&pin), &mut self.saving.bids.waiting);
        let bid = waiting.get_mut(&(number, pin.clone())).expect("only a bid is fulfilled");
        bid.unchecked_since = None;
        let turn = bid.turn;
        let to_stay = self.pins.get(&pin).and_then(|holder| waiting.get(&(holder, pin.clone())));
        if to_stay.is_some_and(|it| it.turn > turn) {
            self.saving.note_overtaken(&pin);
            return kept;
        }
        self.saving.cancel_pin(&pin, ..=turn);
        self.insert_pin(pin, number);
        kept
    }

    /// Fulfils the last of the bids that were held back, if it no longer is. Returns the versions that the pin kept.
    fn fulfil_held_back(&mut self, pin: String) -> Vec<u64> {
        let is_ready =
            |(_, it): &(Turn, u64)| self.is_acknowledged(*it) && self.unchecked_move(*it, &pin) == Ok(None);
        let last = self.saving.heirs(&pin).filter(is_ready).max();
        last.map(|(_, number)| self.fulfil(number, pin)).unwrap_or_default()
    }

    /// Has a bid give its version another name. A caller that waits for the first is told `refusal`.
    pub(super) fn divert_bid(&mut self, key: Key, name: String, refusal: Error) {
        let number = key.0;
        if let Some(own) = self.saving.unsaved.get_mut(&number).and_then(Option::as_mut)
            && *own == key.1
        {
            own.clone_from(&name);
        }
        let Some(bid) = self.saving.bids.waiting.get(&key).copied() else { return };
        self.refuse_move(key, refusal);
        if self.is_acknowledged(number) {
            self.insert_pin(name, number);
        } else {
            self.saving.bids.waiting.insert((number, name), Bid { is_overtaken: false, ..bid });
        }
    }

    fn refuse_move(&mut self, key: Key, refusal: Error) {
        let Bids { waiting, refused, .. } = &mut self.saving.bids;
        waiting.remove(&key);
        refused.push_back((key, refusal));
        refused.drain(..refused.len().saturating_sub(REFUSALS_KEPT));
    }
}

impl Catalog {
    /// The versions of a model that will get a pin once they are saved, in order.
    pub fn bidders(&self, name: &str) -> Vec<u64> {
        let Some(model) = self.models.get(name) else { return Vec::new() };
        let numbers = BTreeSet::from_iter(model.saving.all_bids().map(|(number, _)| number));
        numbers.into_iter().filter(|number| !model.is_acknowledged(*number)).collect()
    }

    /// Decides a move, unless another call has since. The end of the job doesn't stop one that was logged before it.
    pub(super) fn settle_move(
        &mut self,
        name: &str,
        key: Key,
        since: u64,
        loss: Option<Error>,
    ) -> Result<()> {
        let (number, pin) = key.clone();
        self.edit(name, |model| {
            if model.unchecked_move(number, &pin) != Ok(Some(since)) {
                return Ok(Vec::new());
            }
            let Some(loss) = loss else { return Ok(model.fulfil(number, pin)) };
            model.refuse_move(key, loss);
            Ok([vec![number], model.fulfil_held_back(pin)].concat())
        })
    }
}
