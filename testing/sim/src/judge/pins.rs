//! Where each pin has been, which tells what a call that names it may be answered with.

use std::collections::BTreeMap;

use reshard_base::{ErrorKind, Result};
use reshard_catalog::{Catalog, Model, Version};
use reshard_wire::{Time, VersionInfo, VersionState};

use super::{Question, racks, saving, window};
use crate::world::{note, now, world};

/// When a pin was changed, and which version it has named since, if any.
type Place = (Time, Option<u64>);

#[derive(Default)]
pub(super) struct Record {
    /// By model and name, oldest first.
    places: BTreeMap<(String, String), Vec<Place>>,
    /// What publishes and users have asked for and not yet got, in the order of the log.
    promised: Vec<Promise>,
    /// By model, name and version, the last time at which such a request was met, or a later call took its place.
    met: BTreeMap<(String, String, u64), Time>,
}

struct Promise {
    model: String,
    name: String,
    version: u64,
    /// Whether it waits for a saved version to be read back again.
    is_unchecked: bool,
    /// Whether retention has deleted its version, so that only a later call can end it.
    is_orphan: bool,
}

impl Promise {
    fn is(&self, model: &str, name: &str, version: u64) -> bool {
        self.model == model && self.name == name && self.version == version
    }
}

/// A call has asked for a pin that its version can't get at once.
pub(super) fn promise(model: &str, name: &str, version: u64, is_unchecked: bool) {
    let world = world();
    let promised = &mut world.judge.pins.borrow_mut().promised;
    promised.retain(|it| !it.is(model, name, version));
    promised.push(Promise {
        model: model.into(),
        name: name.into(),
        version,
        is_unchecked,
        is_orphan: false,
    });
}

fn find(test: impl Fn(&Promise) -> bool) -> Option<(usize, String, String, u64)> {
    let world = world();
    let promised = &world.judge.pins.borrow().promised;
    let (turn, it) = promised.iter().enumerate().find(|(_, it)| test(it))?;
    Some((turn, it.model.clone(), it.name.clone(), it.version))
}

/// A pin moves when its version is saved in its racks, unless a later call has taken it since.
pub(super) fn settle() {
    world().judge.pins.borrow_mut().promised.retain(|it| !is_lost(&it.model, it.version));
    while let Some((turn, model, name, version)) = find(|it| is_ready(it) && !is_held_back(it)) {
        put(&model, &name, Some(version), turn);
    }
}

fn is_ready(promise: &Promise) -> bool {
    !promise.is_unchecked && !promise.is_orphan && is_acknowledged(&promise.model, promise.version)
}

/// Whether it is lost, or was removed before it was saved.
fn is_lost(model: &str, version: u64) -> bool {
    super::committed(model, version)
        .is_some_and(|it| it.hidden.is_some() && it.info.state != VersionState::Saved)
}

/// After each entry, the catalog has the pins that the calls so far make for, and no others.
pub(super) fn compare(catalog: &Catalog) {
    let listed = catalog.models.iter().flat_map(|(name, model)| {
        let versions = model.summary(Vec::new()).versions.into_iter();
        versions.flat_map(move |it| it.pins.into_iter().map(move |pin| ((name.clone(), pin), it.number)))
    });
    let (world, listed) = (world(), BTreeMap::from_iter(listed));
    let places = &world.judge.pins.borrow().places;
    let due = BTreeMap::from_iter(places.iter().filter_map(|(pin, it)| Some((pin.clone(), it.last()?.1?))));
    require!(Refusals, listed == due, "the pins are {listed:?}, and not {due:?}");
}

/// Whether a later call that is yet to be decided has asked for the pin to stay where it is.
fn is_held_back(promise: &Promise) -> bool {
    let holder = place(&promise.model, &promise.name);
    has_later(promise, |later| Some(later.version) == holder)
}

/// Whether a promise of the same pin that comes later in the log passes this test.
fn has_later(Promise { model, name, version, .. }: &Promise, test: impl Fn(&Promise) -> bool) -> bool {
    let world = world();
    let promised = &world.judge.pins.borrow().promised;
    let mut later = promised.iter().skip_while(|it| !it.is(model, name, *version)).skip(1);
    later.any(|it| it.model == *model && it.name == *name && test(it))
}

/// The version that has this pin now.
fn place(model: &str, name: &str) -> Option<u64> {
    world().judge.pins.borrow().places.get(&(model.into(), name.into()))?.last()?.1
}

/// The leader has had a version read back for a move. That decides nothing if another call has since.
pub(super) fn checked(model: &str, name: &str, version: &Version, is_lost: bool) {
    let number = version.info.number;
    let Some((turn, ..)) = find(|it| it.is_unchecked && it.is(model, name, number)) else { return };
    if !is_lost {
        world().judge.pins.borrow_mut().promised[turn].is_unchecked = false;
        return;
    }
    note("move refused", (model, name, number));
    let mut extents = window::extents_of(version).zip(version.extents.iter());
    let is_gone = extents.any(|(id, placed)| !saving::is_recoverable(id, placed));
    require!(Refusals, is_gone, "the move to version {number} was refused with all its files there");
    world().judge.pins.borrow_mut().promised.remove(turn);
}

/// Comes after [`settle`]. A promise keeps its version from its first moment, unless that waits for a rack, and a newer one
/// that waits too has a later promise.
pub(super) fn deleted(model: &str, version: u64) {
    let overtakes = |later: &Promise| later.version > version && racks::is_crowded(model, later.version);
    let is_open = |it: &Promise| it.model == model && it.version == version && !it.is_orphan;
    if let Some((_, _, name, _)) =
        find(|it| is_open(it) && !(racks::is_crowded(model, version) && has_later(it, overtakes)))
    {
        require!(Deletion, false, "version {version} was deleted while {name:?} moved to it");
    }
    while let Some((turn, ..)) = find(is_open) {
        note("pinned version overtaken", (model, version));
        world().judge.pins.borrow_mut().promised[turn].is_orphan = true;
    }
}

/// A deleted version is lost once no later call is left to move its pin on.
pub(super) fn lose_orphans() {
    while let Some((turn, model, _, version)) = find(|it| it.is_orphan && !has_later(it, |it| !it.is_orphan))
    {
        note("overtaken version lost", (&model, version));
        let world = world();
        world.judge.pins.borrow_mut().promised.remove(turn);
        let mut history = world.judge.history.borrow_mut();
        history.entry((model, version)).and_modify(|it| it.info.state = VersionState::Lost);
    }
}

/// A rank was told that its version is saved. One that is still there has had its pin since, as [`compare`] has seen.
pub(super) fn acknowledged(model: &str, version: u64) {
    let open = find(|it| it.model == model && it.version == version && it.is_orphan);
    require!(Saving, open.is_none(), "version {version} was acknowledged before its pin had moved: {open:?}");
}

/// A user's move has returned. During the call the pin got there, or a later call decided on it or asked for it to stay.
pub fn answered(question: Question, name: &str, version: u64, answer: &Result<()>) {
    let (world, model) = (world(), question.model);
    let met = world.judge.pins.borrow().met.get(&(model.into(), name.into(), version)).copied();
    match answer {
        Ok(()) => {
            note("move returned", (model, version));
            let waits_its_turn = find(|it| it.is(model, name, version) && is_ready(it)).is_some();
            let is_right = met >= Some(question.asked) || waits_its_turn;
            require!(Refusals, is_right, "the move to version {version} returned before its pin had moved");
        }
        Err(error) if error.kind == ErrorKind::Timeout => {}
        Err(error) if error.kind == ErrorKind::Lost => note("move lost", error),
        Err(error) => {
            let was_there =
                super::committed(model, version).is_some_and(|it| it.was_there_throughout(&question));
            require!(Refusals, !was_there, "version {version} is there, but a move to it gave: {error}");
        }
    }
}

/// Once the faults have ended: a move that waits, and not for a version that may stay unsaved.
pub(super) fn undecided() -> Option<String> {
    let is_stuck = |it: &Promise| !it.is_orphan && is_read_back(&it.model, it.version);
    find(is_stuck).map(|(_, model, name, version)| {
        format!("the move of {name:?} to version {version} of {model:?} is never decided")
    })
}

fn is_read_back(model: &str, version: u64) -> bool {
    super::committed(model, version).is_some_and(|it| it.info.state == VersionState::Saved)
}

fn is_acknowledged(model: &str, version: u64) -> bool {
    is_read_back(model, version) && !racks::is_crowded(model, version)
}

/// A user has pinned a version, or has moved a pin with no read-back.
pub(super) fn ask(model: &str, name: &str, version: u64, moves: bool) {
    let is_moving = !moves && find(|it| it.is_unchecked && it.is(model, name, version)).is_some();
    match is_acknowledged(model, version) && !is_moving {
        true => set(model, name, Some(version)),
        false => bid(model, name, version),
    }
}

/// A user has asked for a move.
pub(super) fn bid(model: &str, name: &str, version: u64) {
    let has_rival =
        |it: &Promise| it.model == model && it.name == name && it.version != version && !it.is_orphan;
    match place(model, name) == Some(version) && find(has_rival).is_none() {
        true => set(model, name, Some(version)),
        false => promise(model, name, version, is_acknowledged(model, version)),
    }
}

pub(super) fn check_saved(model: &Model, VersionInfo { number, state, .. }: &VersionInfo) {
    let is_right = *state == VersionState::Saved || !model.is_pinned(*number);
    require!(Saving, is_right, "version {number} has a pin, and is {state:?}");
}

/// A user has changed a pin.
pub(super) fn set(model: &str, name: &str, version: Option<u64>) {
    put(model, name, version, usize::MAX);
}

/// The promises of this pin end, up to the one at `turn`.
fn put(model: &str, name: &str, version: Option<u64>, turn: usize) {
    let world = world();
    let Record { places: record, promised, met } = &mut *world.judge.pins.borrow_mut();
    let earlier = ..turn.saturating_add(1).min(promised.len());
    let ended = promised.extract_if(earlier, |it| it.model == model && it.name == name).map(|it| it.version);
    met.extend(ended.chain(version).map(|version| ((model.into(), name.into(), version), now())));
    let places = record.entry((model.into(), name.into())).or_insert_with(|| vec![(Time::ZERO, None)]);
    if places.last().and_then(|(_, last)| *last).zip(version).is_some_and(|(from, to)| to < from) {
        note("pin moved back", (model, name));
    }
    places.push((now(), version));
}

/// A pin that is on this version now.
pub(super) fn on(model: &str, version: u64) -> Option<String> {
    let world = world();
    let record = &world.judge.pins.borrow().places;
    let mut pins = record.iter().filter(|((of, _), _)| of == model);
    pins.find(|(_, places)| places.last().is_some_and(|(_, it)| *it == Some(version)))
        .map(|((_, name), _)| name.clone())
}

/// Whether at some moment of the call the pin named this version, or didn't exist.
pub(super) fn was(question: &Question, name: &str, version: Option<u64>) -> bool {
    let world = world();
    let record = &world.judge.pins.borrow().places;
    let Some(places) = record.get(&(question.model.into(), name.into())) else { return version.is_none() };
    let first = places.iter().rposition(|(time, _)| *time < question.asked).unwrap_or(0);
    places[first..].iter().any(|(_, named)| *named == version)
}
