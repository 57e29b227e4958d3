//! What this process remembers of a launch, from one of its writers to the next.
//!
//! It belongs to the process and not to a store's handle, since a trainer may connect again too.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use reshard_session::Session;
use reshard_wire::launch::{ClaimId, LaunchId};

use super::{progress::Progress, steps::Steps};

/// How many seats are remembered. One that is forgotten comes back as a new process, which its launch refuses.
const MAX_SEATS: usize = 4096;
/// How many of those may differ only in their launches. Each checkpoint's save is a launch.
const MAX_LAUNCHES_PER_PLACE: usize = 16;

/// A process's seats, oldest first.
type Seats = Mutex<VecDeque<Arc<Seat>>>;

/// A rank of a model's trainer.
#[derive(PartialEq, Eq)]
pub(super) struct Place {
    /// A forked child doesn't continue its parent's writers.
    process_id: u32,
    cluster: u64,
    model: String,
    rank: u32,
    world_size: u32,
}

impl Place {
    pub fn new(session: &Session, model: &str, rank: u32, world_size: u32) -> Self {
        let (process_id, cluster) = (std::process::id(), session.endpoint.url().cluster_id());
        Self { process_id, cluster, model: model.to_owned(), rank, world_size }
    }
}

/// This process's place in one launch.
pub(super) struct Seat {
    place: Place,
    pub launch: LaunchId,
    /// What the leader knows this process by.
    pub process: u64,
    /// That of the launch's first group.
    pub claim: OnceLock<ClaimId>,
    pub steps: Mutex<Steps>,
    /// Its progress in its latest group, once it has had one.
    pub latest: Mutex<Option<Arc<Mutex<Progress>>>>,
}

impl Seat {
    /// A seat that no later writer finds.
    pub fn new(session: &Session, place: Place, launch: LaunchId) -> Arc<Self> {
        let process = session.environment.random_u64();
        Arc::new(Self {
            place,
            launch,
            process,
            claim: OnceLock::new(),
            steps: Mutex::default(),
            latest: Mutex::default(),
        })
    }

    pub fn find(session: &Session, place: &Place, launch: LaunchId) -> Option<Arc<Self>> {
        Self::among(&session.environment.global::<Seats>().lock(), place, launch)
    }

    fn among(seats: &VecDeque<Arc<Self>>, place: &Place, launch: LaunchId) -> Option<Arc<Self>> {
        seats.iter().rfind(|seat| seat.launch == launch && seat.place == *place).cloned()
    }

    /// The seat that this process has had in the launch, or else a new one.
    pub fn take(session: &Session, place: Place, launch: LaunchId) -> Arc<Self> {
        let seats = session.environment.global::<Seats>();
        let mut seats = seats.lock();
        if let Some(seat) = Self::among(&seats, &place, launch) {
            return seat;
        }
        let of_place: Vec<_> = (0..seats.len()).filter(|at| seats[*at].place == place).collect();
        if of_place.len() == MAX_LAUNCHES_PER_PLACE {
            seats.remove(of_place[0]);
        } else if seats.len() == MAX_SEATS {
            seats.pop_front();
        }
        let seat = Self::new(session, place, launch);
        seats.push_back(seat.clone());
        seat
    }

    /// Whether this rank has met a failure in the launch, and seen no commit since.
    pub fn has_failed(&self) -> bool {
        self.latest.lock().as_ref().map(|it| it.lock()).is_some_and(|it| it.has_failed() || it.must_align())
    }
}

/// A rank's steps in its launch, if its caller gave one.
#[doc(hidden)]
pub struct StepLog(pub(super) Option<Arc<Seat>>);

impl StepLog {
    /// Notes the step of a publish that was refused. If it ends the launch, the next opening says so.
    pub fn note(&self, step: i64) {
        self.0.iter().for_each(|seat| _ = seat.steps.lock().give(step));
    }
}
