//! Each reader's last updates, on the leader's clock, and the readers that have ended. See `journal/one-timeline.md`.

use std::collections::{BTreeMap, VecDeque};

use reshard_wire::{Absence, UpdateTrace, message::ReaderReport};

use crate::timeline::SYNCS_KEPT;

/// The updates that all open readers keep together, unless each is down to [`LEAST_UPDATES_KEPT`].
const UPDATES_KEPT_IN_ALL: usize = 1 << 18;
const LEAST_UPDATES_KEPT: usize = 4;
/// So many closed readers are remembered, and as many dead ones, which short-lived readers thus can't push out.
const ENDED_KEPT: usize = 4096;

/// Times are the leader's Unix milliseconds, as a commit's is.
#[derive(Debug)]
pub(super) struct History {
    pub opened_ms: u64,
    /// By version. Each has the time at which the reader asked by its own count, which tells it from a second update.
    updates: Vec<(UpdateTrace, u64)>,
    /// The highest version whose update was dropped.
    pub forgotten: u64,
    /// How and when it has ended.
    pub end: Option<(Absence, u64)>,
}

impl Default for History {
    fn default() -> Self {
        Self { opened_ms: u64::MAX, updates: Vec::new(), forgotten: 0, end: None }
    }
}

impl History {
    /// Moves the updates out of a report that has just arrived. Its way here can only have made them seem later, so the
    /// earliest estimate of each stands. A follower speaks for the ranks that it drives.
    pub fn absorb(&mut self, unix_ms: u64, report: &mut ReaderReport, open_readers: usize) {
        let opened_ms = unix_ms.saturating_sub(report.course.age_ms);
        self.opened_ms = self.opened_ms.min(opened_ms);
        for mut update in
            std::mem::take(&mut report.course.updates).into_iter().filter(|_| !report.is_followed)
        {
            let own_ms = update.marks.asked_ms;
            update.marks = update.marks.moved_to(opened_ms.saturating_add(own_ms));
            match self.updates.binary_search_by_key(&update.version, |(known, _)| known.version) {
                Ok(at) if self.updates[at].1 == own_ms => {
                    let asked_ms = update.marks.asked_ms.min(self.updates[at].0.marks.asked_ms);
                    self.updates[at].0 = UpdateTrace { marks: update.marks.moved_to(asked_ms), ..update };
                }
                Ok(at) if self.updates[at].0.marks.loaded_ms.is_none() => self.updates[at] = (update, own_ms),
                Ok(_) => {}
                Err(at) => self.updates.insert(at, (update, own_ms)),
            }
        }
        let kept = (UPDATES_KEPT_IN_ALL / open_readers.max(1)).clamp(LEAST_UPDATES_KEPT, SYNCS_KEPT);
        for (dropped, _) in self.updates.drain(..self.updates.len().saturating_sub(kept)) {
            self.forgotten = self.forgotten.max(dropped.version);
        }
        self.updates.shrink_to(kept + 1);
    }

    pub fn note_end(&mut self, how: Absence, unix_ms: u64) {
        let (known, ended_ms) = self.end.unwrap_or((how, unix_ms));
        self.end = Some((known.max(how), ended_ms));
    }

    /// The last update before this version, and those from it on.
    pub fn around(&self, version: u64) -> (Option<&UpdateTrace>, impl Iterator<Item = &UpdateTrace> + Clone) {
        let (before, rest) = self.updates.split_at(self.updates.partition_point(|it| it.0.version < version));
        (before.last().map(|it| &it.0), rest.iter().map(|it| &it.0))
    }
}

/// The last readers to end, each with its last report.
#[derive(Debug, Default)]
pub(super) struct Ended {
    readers: BTreeMap<u64, (ReaderReport, History)>,
    /// The ids of the closed and of the dead, oldest first.
    order: [VecDeque<u64>; 2],
}

impl Ended {
    /// One that has left the list with no word of its end is taken to have closed.
    pub fn insert(&mut self, report: ReaderReport, mut history: History, unix_ms: u64) {
        let (how, _) = *history.end.get_or_insert((Absence::Closed, unix_ms));
        let order = &mut self.order[usize::from(how != Absence::Closed)];
        order.push_back(report.id);
        self.readers.insert(report.id, (report, history));
        if order.len() > ENDED_KEPT {
            order.pop_front().map(|oldest| self.readers.remove(&oldest));
        }
    }

    /// Takes the last report of a reader that isn't listed. It may have lived too briefly for any other.
    pub fn note(&mut self, unix_ms: u64, mut last: ReaderReport, how: Absence) {
        match self.readers.get_mut(&last.id) {
            Some((_, history)) => history.note_end(how, unix_ms),
            None => {
                let mut history = History { end: Some((how, unix_ms)), ..History::default() };
                history.absorb(unix_ms, &mut last, 0);
                self.insert(last, history, unix_ms);
            }
        }
    }

    /// The history of a reader that is heard of again, or a new one.
    pub fn take(&mut self, id: u64) -> History {
        self.readers.remove(&id).map(|(_, history)| History { end: None, ..history }).unwrap_or_default()
    }

    pub fn readers(&self) -> impl Iterator<Item = &(ReaderReport, History)> {
        self.readers.values()
    }
}
