//! Where each pin has been, which tells what a call that names it may be answered with.

use std::collections::BTreeMap;

use reshard_proto::{Time, VersionInfo, VersionState, catalog::Model};

use super::Question;
use crate::world::{note, now, world};

/// When a pin was changed, and which version it has named since, if any.
type Place = (Time, Option<u64>);

#[derive(Default)]
pub(super) struct Record {
    /// By model and name, oldest first.
    places: BTreeMap<(String, String), Vec<Place>>,
    /// What publishes and users have asked for and not yet got, in the order of the log.
    promised: Vec<Promise>,
}

struct Promise {
    model: String,
    name: String,
    version: u64,
    /// Whether it waits for a saved version to be read back again.
    is_unchecked: bool,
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
    promised.push(Promise { model: model.into(), name: name.into(), version, is_unchecked });
}

fn find(test: impl Fn(&Promise) -> bool) -> Option<(usize, String, String, u64)> {
    let world = world();
    let promised = &world.judge.pins.borrow().promised;
    let (turn, it) = promised.iter().enumerate().find(|(_, it)| test(it))?;
    Some((turn, it.model.clone(), it.name.clone(), it.version))
}

/// A pin moves when its version is saved in its racks, unless a later call has taken it since.
pub(super) fn settle() {
    while let Some((turn, model, name, version)) =
        find(|it| !it.is_unchecked && is_acknowledged(&it.model, it.version) && !is_held_back(it))
    {
        put(&model, &name, Some(version), turn);
    }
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
pub(super) fn checked(model: &str, name: &str, version: u64, is_lost: bool) {
    let Some((turn, ..)) = find(|it| it.is_unchecked && it.is(model, name, version)) else { return };
    match is_lost {
        true => _ = world().judge.pins.borrow_mut().promised.remove(turn),
        false => world().judge.pins.borrow_mut().promised[turn].is_unchecked = false,
    }
}

/// Comes before [`settle`]. A version that waits may be deleted once a newer one has been read back and has a later promise.
pub(super) fn replaced(model: &str, version: u64) {
    let overtakes = |later: &Promise| later.version > version && is_read_back(model, later.version);
    while let Some((turn, ..)) =
        find(|it| it.model == model && it.version == version && !it.is_unchecked && has_later(it, overtakes))
    {
        world().judge.pins.borrow_mut().promised.remove(turn);
    }
}

/// A promise keeps its version from its first moment, unless that is lost or removed.
pub(super) fn deleted(model: &str, version: u64) {
    let is_withdrawn = super::committed(model, version)
        .is_some_and(|it| it.hidden.is_some() || it.info.state == VersionState::Lost);
    let world = world();
    let promised = &mut world.judge.pins.borrow_mut().promised;
    for it in promised.extract_if(.., |it| it.model == model && it.version == version) {
        let may_go = is_withdrawn && !it.is_unchecked;
        require!(Deletion, may_go, "version {version} was deleted while {:?} moved to it", it.name);
    }
}

fn is_read_back(model: &str, version: u64) -> bool {
    super::committed(model, version).is_some_and(|it| it.info.state == VersionState::Saved)
}

fn is_acknowledged(model: &str, version: u64) -> bool {
    is_read_back(model, version) && !super::racks::is_waiting(model, version)
}

/// A user has pinned a version, or has moved a pin with no read-back.
pub(super) fn ask(model: &str, name: &str, version: u64, moves: bool) {
    let is_moving = !moves && find(|it| it.is_unchecked && it.is(model, name, version)).is_some();
    match is_acknowledged(model, version) && !is_moving {
        true => set(model, name, Some(version)),
        false => claim(model, name, version),
    }
}

/// A user has asked for a move.
pub(super) fn claim(model: &str, name: &str, version: u64) {
    let has_rival = |it: &Promise| it.model == model && it.name == name && it.version != version;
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
    let Record { places: record, promised } = &mut *world.judge.pins.borrow_mut();
    let earlier = ..turn.saturating_add(1).min(promised.len());
    promised.extract_if(earlier, |it| it.model == model && it.name == name).for_each(drop);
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
