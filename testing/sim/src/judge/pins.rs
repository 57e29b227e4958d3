//! Where each pin has been, which tells what a call that names it may be answered with.

use std::collections::{BTreeMap, BTreeSet};

use reshard_proto::{Time, VersionInfo, VersionState, catalog::Model};

use super::Question;
use crate::world::{note, now, world};

/// When a pin was changed, and which version it has named since, if any.
type Place = (Time, Option<u64>);

#[derive(Default)]
pub(super) struct Record {
    /// By model and name, oldest first.
    places: BTreeMap<(String, String), Vec<Place>>,
    /// The pins that publishes and users have asked for, with their models and numbers, until those are acknowledged.
    promised: BTreeSet<(String, u64, String)>,
}

pub(super) fn promise(model: &str, name: &str, version: u64) {
    let world = world();
    let promised = &mut world.judge.pins.borrow_mut().promised;
    promised.retain(|(of, number, pin)| of != model || pin != name || *number < version);
    promised.insert((model.into(), version, name.into()));
}

/// A pin moves when its version is saved in its racks, unless a user or a later version has taken it since.
pub(super) fn settle() {
    let world = world();
    let promised = world.judge.pins.borrow().promised.clone();
    for (model, version, name) in promised {
        if is_acknowledged(&model, version) {
            put(&model, &name, Some(version), version + 1);
        } else if is_read_back(&model, version) {
            let promised = &mut world.judge.pins.borrow_mut().promised;
            promised.retain(|(of, number, pin)| *of != model || *pin != name || *number >= version);
        }
    }
}

fn is_read_back(model: &str, version: u64) -> bool {
    super::committed(model, version).is_some_and(|it| it.info.state == VersionState::Saved)
}

fn is_acknowledged(model: &str, version: u64) -> bool {
    is_read_back(model, version) && !super::racks::is_waiting(model, version)
}

/// A user has pinned a version.
pub(super) fn ask(model: &str, name: &str, version: u64) {
    match is_acknowledged(model, version) {
        true => set(model, name, Some(version)),
        false => promise(model, name, version),
    }
}

pub(super) fn check_saved(model: &Model, VersionInfo { number, state, .. }: &VersionInfo) {
    let is_right = *state == VersionState::Saved || !model.is_pinned(*number);
    require!(Saving, is_right, "version {number} has a pin, and is {state:?}");
}

/// A user has changed a pin.
pub(super) fn set(model: &str, name: &str, version: Option<u64>) {
    put(model, name, version, u64::MAX);
}

/// The versions below `overtaken` no longer get the pin.
fn put(model: &str, name: &str, version: Option<u64>, overtaken: u64) {
    let world = world();
    let Record { places: record, promised } = &mut *world.judge.pins.borrow_mut();
    promised.retain(|(of, number, pin)| of != model || pin != name || *number >= overtaken);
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
