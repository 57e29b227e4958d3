//! What this process remembers of its writers, for the ones that it opens after a failure.
//!
//! It belongs to the process and not to a [`Store`](crate::Store), since a trainer may connect again too.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use reshard_base::Hash;
use reshard_proto::rejoin::{Past, Progress};
use tokio::sync::{mpsc, oneshot};

use super::{rank::Rank, session::Job};
use crate::Store;

/// How many writers are remembered. A process is usually one rank of a few models.
const MAX_RECORDS: usize = 4096;

/// A process's records, oldest first, with one for each seat and run.
type Records = Mutex<VecDeque<Arc<Record>>>;

/// A place that a process takes in one group after another.
pub(super) struct Seat {
    name: SeatName,
    records: Arc<Records>,
}

#[derive(Clone, PartialEq, Eq)]
struct SeatName {
    /// A forked child doesn't continue its parent's writers.
    process: u32,
    cluster: u64,
    model: String,
    rank: u32,
    world_size: u32,
}

/// One writer's part in its group. It outlives the writer.
pub(super) struct Record {
    seat: SeatName,
    pub run: String,
    /// The hash of the rank's declaration.
    declaration: Hash,
    pub progress: Mutex<Progress>,
    pub vacancy: Mutex<Option<Vacancy>>,
}

/// A session whose last publish was skipped.
///
/// A caller that is told so may open a new writer, as after any error. The other ranks have had no error and
/// won't, so that writer takes this session over.
pub(super) struct Vacancy {
    pub rank: Weak<Rank>,
    /// Whether the caller has been told of the skip.
    pub told: bool,
    pub successor: oneshot::Sender<mpsc::Receiver<Job>>,
}

impl Seat {
    pub fn new(store: &Store, model: &str, rank: u32, world_size: u32) -> Self {
        let (process, cluster) = (std::process::id(), store.url().cluster_id());
        let name = SeatName { process, cluster, model: model.to_owned(), rank, world_size };
        Self { name, records: store.session().environment.global() }
    }

    /// The last writer in this seat under `run`, or else under any name.
    fn last(&self, run: &str) -> Option<Arc<Record>> {
        let records = self.records.lock();
        records
            .iter()
            .filter(|record| record.seat == self.name)
            .max_by_key(|record| record.run == run)
            .cloned()
    }

    pub fn past(&self, run: &str) -> Option<Past> {
        let last = self.last(run)?;
        last.progress.lock().past(last.run == run)
    }

    /// Starts the record of a writer that has just opened.
    pub fn record(self, run: &str, declaration: Hash, mut progress: Progress) -> Arc<Record> {
        if let Some(last) = self.last(run) {
            progress.follow(&last.progress.lock());
        }
        let (run, progress, vacancy) = (run.to_owned(), Mutex::new(progress), Mutex::default());
        let record = Arc::new(Record { seat: self.name, run, declaration, progress, vacancy });
        // A rank that is alone is always in step.
        if record.seat.world_size > 1 {
            let mut records = self.records.lock();
            records.retain(|other| other.seat != record.seat || other.run != record.run);
            if records.len() == MAX_RECORDS {
                records.pop_front();
            }
            records.push_back(record.clone());
        }
        record
    }

    /// The last writer in this seat, if its session waits for a successor.
    pub fn vacant(&self) -> Option<Arc<Record>> {
        let last = self.records.lock().iter().rfind(|record| record.seat == self.name).cloned();
        last.filter(|record| record.is_vacant())
    }

    /// Takes over the session that waits in this seat, if it has the same boxes. Gives where to send it jobs.
    pub fn take_over(&self, declaration: Hash) -> Option<(Arc<Rank>, mpsc::Sender<Job>)> {
        let record = self.vacant().filter(|record| record.declaration == declaration)?;
        let vacancy = record.vacancy.lock().take()?;
        let (rank, (jobs, receiver)) = (vacancy.rank.upgrade()?, mpsc::channel(1));
        vacancy.successor.send(receiver).ok()?;
        Some((rank, jobs))
    }
}

impl Record {
    /// Whether the session waits for a successor.
    pub fn is_vacant(&self) -> bool {
        let is_open = |vacancy: &Vacancy| vacancy.told && !vacancy.successor.is_closed();
        let open = self.vacancy.lock().as_ref().is_some_and(is_open);
        open && !self.progress.lock().has_failed()
    }
}
