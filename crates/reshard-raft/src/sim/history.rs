//! The test's state machine, and the checker of what its clients are told.
//!
//! The state is a list that only grows. So a history is linearizable exactly when all answers agree
//! on the list, and no call sees less of it than a call that ended before it began.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Leadership, Machine, Voter};

#[derive(Default, Serialize, Deserialize)]
pub struct List(pub Vec<u64>);

impl Machine for List {
    type Command = u64;
    type Outcome = usize;

    fn apply(&mut self, value: u64) -> usize {
        self.0.push(value);
        self.0.len()
    }
}

#[derive(Default)]
struct Record {
    /// The value at each place, where anyone has seen it.
    values: Vec<Option<u64>>,
    places: BTreeMap<u64, usize>,
    /// The longest list that a finished call has shown.
    shown: usize,
    leaders: BTreeMap<u64, u64>,
    writes: u64,
    reads: u64,
}

impl Record {
    fn agree(&mut self, place: usize, value: u64) {
        self.values.resize(self.values.len().max(place + 1), None);
        match self.values[place].replace(value) {
            Some(known) => assert_eq!(known, value, "LOST WRITE: two commands at place {place}"),
            None => assert_eq!(self.places.insert(value, place), None, "command {value} is at two places"),
        }
    }
}

#[derive(Default)]
pub struct History(Mutex<Record>);

impl History {
    /// Proposes `value`, which must be new, and says whether it was acknowledged.
    pub async fn write(&self, voter: &Voter<List>, value: u64) -> bool {
        let floor = self.0.lock().shown;
        let Ok(length) = voter.propose(value).await else { return false };
        let mut record = self.0.lock();
        assert!(length > floor, "LOST WRITE: a command became number {length}, after {floor} were shown");
        record.agree(length - 1, value);
        record.shown = record.shown.max(length);
        record.writes += 1;
        true
    }

    /// Makes a linearizable read, and says whether it was answered.
    pub async fn read(&self, voter: &Voter<List>) -> bool {
        let floor = self.0.lock().shown;
        if voter.read_barrier().await.is_err() {
            return false;
        }
        let length = self.inspect(voter);
        assert!(length >= floor, "STALE READ: {length} commands, after {floor} were shown");
        let mut record = self.0.lock();
        record.shown = record.shown.max(length);
        record.reads += 1;
        true
    }

    /// Checks what any voter has applied, and returns its length.
    pub fn inspect(&self, voter: &Voter<List>) -> usize {
        let mut record = self.0.lock();
        if let Leadership::Leading { term } = *voter.leadership().borrow() {
            let id = voter.member.peers.id;
            assert_eq!(*record.leaders.entry(term).or_insert(id), id, "two leaders in term {term}");
        }
        voter.read(|list| {
            list.0.iter().enumerate().for_each(|(place, &value)| record.agree(place, value));
            list.0.len()
        })
    }

    pub fn shown(&self) -> usize {
        self.0.lock().shown
    }

    /// The writes and the reads that were answered.
    pub fn answered(&self) -> (u64, u64) {
        let record = self.0.lock();
        (record.writes, record.reads)
    }

    pub fn values(&self) -> Vec<Option<u64>> {
        self.0.lock().values.clone()
    }
}
