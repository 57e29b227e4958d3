//! Where each pin has been, which tells what a call that names it may be answered with.

use std::collections::BTreeMap;

use reshard_proto::Time;

use super::Question;
use crate::world::{note, now, world};

/// When a pin was changed, and which version it has named since, if any.
type Place = (Time, Option<u64>);

/// By model and name, oldest first.
#[derive(Default)]
pub(super) struct Record(BTreeMap<(String, String), Vec<Place>>);

pub(super) fn set(model: &str, name: &str, version: Option<u64>) {
    let world = world();
    let record = &mut world.judge.pins.borrow_mut().0;
    let places = record.entry((model.into(), name.into())).or_insert_with(|| vec![(Time::ZERO, None)]);
    if places.last().and_then(|(_, last)| *last).zip(version).is_some_and(|(from, to)| to < from) {
        note("pin moved back", (model, name));
    }
    places.push((now(), version));
}

/// A pin that is on this version now.
pub(super) fn on(model: &str, version: u64) -> Option<String> {
    let world = world();
    let record = &world.judge.pins.borrow().0;
    let mut pins = record.iter().filter(|((of, _), _)| of == model);
    pins.find(|(_, places)| places.last().is_some_and(|(_, it)| *it == Some(version)))
        .map(|((_, name), _)| name.clone())
}

/// Whether at some moment of the call the pin named this version, or didn't exist.
pub(super) fn was(question: &Question, name: &str, version: Option<u64>) -> bool {
    let world = world();
    let record = &world.judge.pins.borrow().0;
    let Some(places) = record.get(&(question.model.into(), name.into())) else { return version.is_none() };
    let first = places.iter().rposition(|(time, _)| *time < question.asked).unwrap_or(0);
    places[first..].iter().any(|(_, named)| *named == version)
}
