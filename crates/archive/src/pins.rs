//! The pins that go with a version, where several clusters have had that version as their newest.

use std::collections::BTreeSet;

use reshard_base::{Error, Result};

use crate::{Entry, Origin, Pins};

/// The pins of a version's original, before and after its copies' changes.
pub(crate) struct Merged {
    pub before: Pins,
    pub after: Pins,
}

/// What one cluster has done with one pin.
struct Change<'a> {
    by: &'a Entry,
    from: Option<&'a Origin>,
    to: Option<&'a Origin>,
}

impl Change<'_> {
    fn overrules(&self, earlier: &Self) -> bool {
        let is_later = self.by.follows(&earlier.by.version);
        // An heir only repeats what it found, so a change of that is later even if their clusters overlapped.
        let ends_an_inheritance =
            earlier.from == earlier.to && self.from != self.to && !earlier.by.follows(&self.by.version);
        let was_left_out =
            !self.by.manifest.took_all_pins && self.from.is_none() && earlier.to != Some(&self.by.origin());
        (self.from == earlier.to && (is_later || ends_an_inheritance)) || (is_later && was_left_out)
    }
}

/// One copy's pins, from its original's to its present ones.
struct History<'a> {
    copy: &'a Entry,
    before: &'a Pins,
    at_start: &'a Pins,
    now: Pins,
    /// Whether it also speaks for an earlier copy, whose series has been deleted.
    is_heir: bool,
}

impl<'a> History<'a> {
    fn of(copy: &'a Entry, all: &[Entry], originals_pins: &'a Pins) -> Self {
        let before = copy.manifest.pins_before.as_ref().unwrap_or(originals_pins);
        let is_heir = copy.manifest.follows.iter().flatten().any(|(series, last)| {
            *last >= copy.manifest.version && all.iter().all(|it| it.version.series() != *series)
        });
        Self {
            copy,
            before,
            at_start: copy.manifest.pins_at_start.as_ref().unwrap_or(before),
            now: copy.pins(),
            is_heir,
        }
    }

    fn change(&self, pin: &str) -> Option<Change<'_>> {
        let (from, to) = (self.at_start.get(pin), self.now.get(pin));
        (from != to || (self.is_heir && self.before.get(pin) != to)).then_some(Change {
            by: self.copy,
            from,
            to,
        })
    }
}

/// Merges the pins of one version's manifests. Two clusters that have changed one pin in different ways, each without
/// having seen the other's change, are a `Conflict`.
pub(crate) fn merge(entries: &[Entry]) -> Result<Merged> {
    let replaces = |later: &Entry, earlier: &Entry| {
        let has_no_history =
            !later.is_copy() || (later.manifest.took_all_pins && later.manifest.pins_before.is_none());
        has_no_history && later.is_copy() == earlier.is_copy() && later.follows(&earlier.version)
    };
    let last = Vec::from_iter(entries.iter().filter(|it| !entries.iter().any(|later| replaces(later, it))));
    let original = last.iter().copied().find(|it| !it.is_copy());
    let knowledge = |it: &&Entry| {
        (it.manifest.took_all_pins, last.iter().filter(|other| it.follows(&other.version)).count())
    };
    let witness = original.or_else(|| last.iter().copied().max_by_key(knowledge));
    let before = witness.map(|it| it.manifest.pins_before.clone().unwrap_or(it.pins())).unwrap_or_default();

    let copies =
        Vec::from_iter(last.iter().filter(|it| it.is_copy()).map(|it| History::of(it, entries, &before)));
    let mut after = before.clone();
    for pin in BTreeSet::from_iter(
        copies.iter().flat_map(|it| [it.before, it.at_start, &it.now]).flat_map(Pins::keys),
    ) {
        let changes = Vec::from_iter(copies.iter().filter_map(|it| Some((it, it.change(pin)?))));
        let mut rivals = Vec::new();
        for (history, change @ Change { by, to, .. }) in &changes {
            if !changes.iter().any(|(_, later)| later.overrules(change)) {
                rivals.push((*by, *to));
                let has_changed_too = by.manifest.took_all_pins && history.before.get(pin) != before.get(pin);
                rivals.extend(original.filter(|_| has_changed_too).map(|it| (it, before.get(pin))));
            }
        }
        if rivals.iter().any(|(_, version)| *version != rivals[0].1) {
            let choices = Entry::choices(rivals.iter().map(|(entry, _)| *entry));
            return Err(Error::conflict(format!(
                "several series have each changed the pin {pin:?}; {choices}"
            )));
        }
        match rivals.first() {
            Some((_, Some(version))) => after.insert(pin.clone(), **version),
            Some((_, None)) => after.remove(pin),
            None => None,
        };
    }
    Ok(Merged { before, after })
}
