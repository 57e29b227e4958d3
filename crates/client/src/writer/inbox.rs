//! How publishes get from a writer to its session, and how a new writer takes over a session that has skipped one.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::Hash;
use reshard_plan::ReplicaSums;
use reshard_session::Session;
use reshard_wire::{PublishOptions, RankTimes};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, timeout},
};

use super::{
    fate::{Fate, Outcome},
    judge::Case,
    packed::Packed,
    rank::Rank,
    seat::Seat,
    steps::Given,
};

/// How long a session whose writer has closed after a skip waits for the next one.
const SUCCESSOR_WITHIN: Duration = Duration::from_secs(5);

/// One publish, which the caller's thread is still packing.
pub(super) struct Job {
    /// It has room for the rank's extents, each of which comes once.
    pub extents: mpsc::UnboundedReceiver<Packed>,
    pub options: PublishOptions,
    /// Its step, unless it has none or that is only a label.
    pub given: Option<Given>,
    /// They come last, once nothing can fail in the caller's thread any more.
    pub replicas: oneshot::Receiver<Copied>,
    pub unbegun: Unbegun,
    pub fate: Arc<Fate>,
}

/// What the caller's thread knows once it has copied its arrays.
pub(super) struct Copied {
    pub replicas: ReplicaSums,
    /// Its infinities, and how long they may wait to be judged again.
    pub case: Option<Box<(Case, Duration)>>,
    /// All but the time of the stores.
    pub times: RankTimes,
    pub at: Instant,
}

/// A duration in [`RankTimes`].
pub(super) fn ms(took: Duration) -> u32 {
    took.as_millis().try_into().unwrap_or(u32::MAX)
}

/// Gives a job its outcome if it is dropped before the session has begun it. Such a job can't commit.
pub(super) struct Unbegun {
    pub rank: Arc<Rank>,
    pub outcome: watch::Sender<Option<Outcome>>,
    pub is_begun: bool,
}

impl Unbegun {
    pub fn begin(mut self) -> watch::Sender<Option<Outcome>> {
        self.is_begun = true;
        self.outcome.clone()
    }
}

impl Drop for Unbegun {
    fn drop(&mut self) {
        if !self.is_begun {
            self.outcome.send_replace(Some(Outcome::Failed(self.rank.ended())));
        }
    }
}

/// A session's jobs. After a skip they may come from another writer: see [`Vacancy`].
pub(super) struct Inbox {
    pub jobs: mpsc::Receiver<Job>,
    successor: Option<oneshot::Receiver<mpsc::Receiver<Job>>>,
}

impl Inbox {
    pub fn new(jobs: mpsc::Receiver<Job>) -> Self {
        Self { jobs, successor: None }
    }

    pub fn open_vacancy(&mut self, rank: &Arc<Rank>) {
        let (successor, receiver) = oneshot::channel();
        let vacancies = rank.session.environment.global::<Vacancies>();
        let mut vacancies = vacancies.lock();
        vacancies.retain(|vacancy| !vacancy.successor.is_closed());
        vacancies.push(Vacancy { rank: Arc::downgrade(rank), successor });
        self.successor = Some(receiver);
    }

    /// Gives `None` when the rank is done.
    pub async fn next(&mut self, rank: &Rank) -> Option<Job> {
        if let Some(mut successor) = self.successor.take() {
            let jobs = tokio::select! {
                biased;
                jobs = &mut successor => jobs.ok(),
                job = self.jobs.recv() => match job {
                    Some(job) => return Some(job),
                    None if rank.progress.lock().has_failed() => None,
                    None => timeout(SUCCESSOR_WITHIN, successor).await.ok().and_then(Result::ok),
                },
            };
            self.jobs = jobs?;
        }
        self.jobs.recv().await
    }
}

type Vacancies = Mutex<Vec<Vacancy>>;

/// A session whose last publish was skipped.
///
/// A caller that is told so may open a new writer, as after any error. The other ranks have had no error and
/// won't, so that writer takes this session over.
pub(super) struct Vacancy {
    rank: Weak<Rank>,
    successor: oneshot::Sender<mpsc::Receiver<Job>>,
}

impl Vacancy {
    /// Its rank, if that has this seat and waits for a new writer.
    fn rank_in(&self, seat: &Arc<Seat>) -> Option<Arc<Rank>> {
        let rank = self.rank.upgrade().filter(|rank| Arc::ptr_eq(&rank.seat, seat))?;
        let is_open = !self.successor.is_closed() && rank.progress.lock().has_only_skipped();
        is_open.then_some(rank)
    }

    /// Whether a session waits for a new writer in this seat.
    pub fn exists(session: &Session, seat: &Arc<Seat>) -> bool {
        session.environment.global::<Vacancies>().lock().iter().any(|it| it.rank_in(seat).is_some())
    }

    /// Takes over the session that waits in this seat, if it has the same boxes. Gives where to send it jobs.
    pub fn take(
        session: &Session,
        seat: &Arc<Seat>,
        declared: Hash,
    ) -> Option<(Arc<Rank>, mpsc::Sender<Job>)> {
        let vacancies = session.environment.global::<Vacancies>();
        let mut vacancies = vacancies.lock();
        let (at, rank) = vacancies.iter().enumerate().find_map(|(at, it)| Some((at, it.rank_in(seat)?)))?;
        let (jobs, receiver) = mpsc::channel(1);
        let vacancy = (rank.declared == declared).then(|| vacancies.swap_remove(at))?;
        vacancy.successor.send(receiver).ok().map(|()| (rank, jobs))
    }
}
