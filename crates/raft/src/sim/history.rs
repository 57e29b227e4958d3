//! The test's state machine, and the checker of what its clients are told.
//!
//! The state is a list that only grows. So a history is linearizable exactly when all answers agree
//! on the list, and no call sees less of it than a call that ended before it began. A forced majority may lose the
//! end of the list, so each era is judged by itself, but no number may name two values in any of them.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use reshard_base::{Era, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Leadership, Machine, Voter, types::Id};

/// How many numbers an era has.
const BAND: u64 = 1 << 32;
/// The values from here up each name a host as a witness.
const FIRST_REGISTRATION: u64 = 1 << 60;

pub fn registration(host: usize) -> u64 {
    FIRST_REGISTRATION + host as u64
}

#[derive(Default, Serialize, Deserialize)]
pub struct List {
    pub values: Vec<u64>,
    /// For each forced majority, the place where it came and the number of the value there.
    leaps: Vec<(usize, u64)>,
    /// The values that were in doubt at a force. They have no place and no number.
    pub parked: Vec<u64>,
}

impl List {
    fn number(&self, place: usize) -> u64 {
        let (start, first) =
            self.leaps.iter().rfind(|(start, _)| *start <= place).copied().unwrap_or_default();
        first + (place - start) as u64
    }
}

impl Machine for List {
    type Command = u64;
    /// The length of the list, and the value's number.
    type Outcome = (usize, u64);

    fn apply(&mut self, value: u64) -> (usize, u64) {
        self.values.push(value);
        (self.values.len(), self.number(self.values.len() - 1))
    }

    fn note_force(&mut self, era: Era, in_doubt: Vec<u64>) {
        self.parked.extend(in_doubt);
        self.leaps.push((self.values.len(), era.number * BAND));
    }

    fn witnesses(&self) -> BTreeMap<NodeId, String> {
        let hosts =
            self.values.iter().chain(&self.parked).filter_map(|value| value.checked_sub(FIRST_REGISTRATION));
        hosts.map(|host| (NodeId(host), format!("host{host}"))).collect()
    }
}

/// What clients were told in one era.
#[derive(Default)]
struct Record {
    /// The value at each place, where anyone has seen it.
    values: Vec<Option<u64>>,
    places: BTreeMap<u64, usize>,
    /// The longest list that a finished call has shown.
    shown: usize,
    leaders: BTreeMap<u64, u64>,
}

impl Record {
    /// Says whether the value is news.
    fn agree(&mut self, place: usize, value: u64) -> bool {
        self.values.resize(self.values.len().max(place + 1), None);
        let known = self.values[place].replace(value);
        match known {
            Some(known) => assert_eq!(known, value, "LOST WRITE: two commands at place {place}"),
            None => assert_eq!(self.places.insert(value, place), None, "command {value} is at two places"),
        }
        known.is_none()
    }
}

#[derive(Default)]
struct Records {
    /// By the time of the era's force, which stays the same when its number is raised.
    eras: BTreeMap<u64, Record>,
    by_number: BTreeMap<u64, u64>,
    /// A voter that isn't judged while it is alone, and whether it has committed like that.
    ignored: Option<(Id, bool)>,
    disowned: Vec<String>,
    writes: u64,
    reads: u64,
}

impl Records {
    /// The era by which a voter's answers are judged, if they are.
    fn era_of(&self, voter: &Voter<List>) -> Option<u64> {
        let stamp = voter.sighting(Default::default()).stamp;
        let is_ignored = stamp.alone && self.ignored.is_some_and(|(id, _)| id == voter.member.local.peers.id);
        (!is_ignored && !self.disowned.contains(&voter.member.local.peers.address))
            .then_some(stamp.line.era.forced_at_us)
    }

    fn era(&mut self, era: u64) -> &mut Record {
        self.eras.entry(era).or_default()
    }

    fn name(&mut self, number: u64, value: u64) {
        assert_eq!(*self.by_number.entry(number).or_insert(value), value, "REUSED NUMBER: {number}");
    }
}

#[derive(Default)]
pub struct History(Mutex<Records>);

impl History {
    /// The era in which a call begins, and how much has been shown there.
    fn begin(&self, voter: &Voter<List>) -> Option<(u64, usize)> {
        let mut records = self.0.lock();
        let era = records.era_of(voter)?;
        Some((era, records.era(era).shown))
    }

    /// Proposes `value`, which must be new, and says whether it was acknowledged.
    pub async fn write(&self, voter: &Voter<List>, value: u64) -> bool {
        let began = self.begin(voter);
        let Ok((length, number)) = voter.propose(value).await else { return false };
        let mut records = self.0.lock();
        let Some((era, floor)) = began else {
            records.ignored = records.ignored.map(|(id, _)| (id, true));
            return false;
        };
        assert!(length > floor, "LOST WRITE: a command became number {length}, after {floor} were shown");
        let record = records.era(era);
        record.agree(length - 1, value);
        record.shown = record.shown.max(length);
        records.name(number, value);
        records.writes += 1;
        true
    }

    /// Makes a linearizable read, and says whether it was answered.
    pub async fn read(&self, voter: &Voter<List>) -> bool {
        let Some((era, floor)) = self.begin(voter) else { return false };
        if voter.read_barrier().await.is_err() {
            return false;
        }
        let length = self.inspect(voter);
        assert!(length >= floor, "STALE READ: {length} commands, after {floor} were shown");
        let mut records = self.0.lock();
        let record = records.era(era);
        record.shown = record.shown.max(length);
        records.reads += 1;
        true
    }

    /// Checks what any voter has applied, and returns its length.
    pub fn inspect(&self, voter: &Voter<List>) -> usize {
        let mut records = self.0.lock();
        let Some(era) = records.era_of(voter) else { return voter.read(|list| list.values.len()) };
        if let Leadership::Leading { term } = *voter.leadership().borrow() {
            let id = voter.member.local.peers.id;
            assert_eq!(*records.era(era).leaders.entry(term).or_insert(id), id, "two leaders in term {term}");
        }
        voter.read(|list| {
            let record = records.era(era);
            let news = Vec::from_iter(
                (0..list.values.len()).filter(|&place| record.agree(place, list.values[place])),
            );
            news.into_iter().for_each(|place| records.name(list.number(place), list.values[place]));
            list.values.len()
        })
    }

    /// Opens an era that begins with the list `forced`. The first `kept` values of the era that it was forced `from`
    /// must be in their places, or parked.
    pub fn force(&self, from: Era, to: Era, kept: usize, forced: &List) {
        let mut records = self.0.lock();
        let mut values = records.era(from.forced_at_us).values[..kept].to_vec();
        for value in values.split_off(kept.min(forced.values.len())).into_iter().flatten() {
            assert!(forced.parked.contains(&value), "LOST WRITE: a force has dropped command {value}");
        }
        let record = records.era(to.forced_at_us);
        record.shown = values.len();
        for (place, value) in values.into_iter().enumerate() {
            value.inspect(|&value| _ = record.agree(place, value));
        }
    }

    /// Stops judging the voter at `address`, a copy that has a cluster of its own.
    pub fn disown(&self, address: String) {
        self.0.lock().disowned.push(address);
    }

    pub fn is_disowned(&self, address: &String) -> bool {
        self.0.lock().disowned.contains(address)
    }

    /// Stops judging one voter while it is alone. Says whether the one that was ignored until now has committed.
    pub fn ignore_alone(&self, id: Option<Id>) -> bool {
        let before = std::mem::replace(&mut self.0.lock().ignored, id.map(|id| (id, false)));
        before.is_some_and(|(_, has_committed)| has_committed)
    }

    /// The longest list that was shown in the newest era.
    pub fn shown(&self) -> usize {
        self.0.lock().eras.last_key_value().map_or(0, |(_, record)| record.shown)
    }

    /// The writes and the reads that were answered.
    pub fn answered(&self) -> (u64, u64) {
        let records = self.0.lock();
        (records.writes, records.reads)
    }

    pub fn values(&self) -> Vec<Option<u64>> {
        self.0.lock().eras.values().flat_map(|record| record.values.clone()).collect()
    }
}
