//! Taking uncut extents and deltas into a keep.

use std::{
    collections::BTreeSet,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::Mutex;
use reshard_base::{Error, Result, timing::CUTS_LAST};
use reshard_plan::Layout;
use reshard_session::unexpected_answer;
use reshard_transfer::fetch::{Answer, Answers, Asker, Source};
use reshard_wire::{
    ExtentId, Located, Seal,
    chain::State,
    message::{Form, Goal, Head, Hop, Order},
};
use tokio::time::Instant;

use super::{
    Job, Keep,
    chain::{Base, Link},
};
use crate::{
    outage::Outage,
    uncut::{self, Cache, Uncut},
};

/// How many earlier bases of an extent stay beside a new one, so that the laggards of a dense model needn't cross either.
pub(super) const EARLIER_BASES: usize = 4;

/// How long a fetch that has failed isn't made again. Askers take turns, and would otherwise each wait for a failure of their own.
const FAILURE_STANDS: std::time::Duration = std::time::Duration::from_secs(1);

/// The fetches of one extent that have lately failed: each with its base, its state and whether it could have come whole.
pub(super) type Failures = Vec<((Option<reshard_wire::PublishId>, State, bool), Instant)>;

/// It asks the stores only for what it is told to.
pub(super) type Intake = uncut::Intake<Inlet>;

/// The way from one intake into the keep.
pub(super) struct Inlet {
    keep: Weak<Keep>,
    goal: Goal,
    layout: Arc<Layout>,
    may_be_whole: bool,
    /// The extents that it has brought or has failed to. A pull brings one only once, and rests after a failure.
    ended: Mutex<BTreeSet<u32>>,
    used: Mutex<Instant>,
}

fn form(may_be_whole: bool) -> Form {
    if may_be_whole { Form::Uncut } else { Form::Deltas }
}

impl Job {
    /// Whether this fetch from the stores has failed so lately that it isn't made again.
    pub(super) fn has_just_failed(&self, may_be_whole: bool) -> bool {
        let (mut failures, fetch) = (self.kept.failures.lock(), (self.goal.base, self.state(), may_be_whole));
        failures.retain(|(_, at)| at.elapsed() < FAILURE_STANDS);
        failures.iter().any(|(failed, _)| *failed == fetch)
    }

    /// Asks for the extent uncut, or for its deltas if the job has a base.
    pub(super) fn order(&self) -> Order {
        self.order_of(&form(self.goal.base.is_none()))
    }

    pub(super) fn order_of(&self, form: &Form) -> Order {
        Order { extent: self.extent.clone(), form: form.clone() }
    }
}

impl Keep {
    /// Fetches the job's extent from its stores, as deltas if the job has a base. The chain tells whether it has come.
    pub(super) async fn fetch_from_stores(self: &Arc<Self>, job: &Job, may_be_whole: bool) {
        let (failures, fetch) = (&job.kept.failures, (job.goal.base, job.state(), may_be_whole));
        if job.has_just_failed(may_be_whole) {
            return;
        }
        let intake = self.intake(job, may_be_whole);
        intake.pull.locate_each(vec![Located::clone(&job.extent)]);
        // The next version's fetch of this extent waits for this one.
        let outage = self.session.environment.global::<Outage>();
        tokio::select! {
            biased;
            () = outage.until_it_hides(&job.extent) => {}
            () = intake.pull.hurry(job.extent.index, job.extent.clone()) => {}
        }
        if intake.cache.ended.lock().insert(job.extent.index) {
            failures.lock().push((fetch, Instant::now()));
        }
    }

    /// Keeps what one source has begun to send for [`Job::order`].
    pub(super) async fn take(&self, job: &Job, (head, mut answers): (Head, Answers<'_>)) -> Result<()> {
        let uncut = Uncut::read(&mut answers.call, (&job.layout, &job.extent), head, &self.room.pool).await?;
        answers.finish(uncut.bytes());
        self.put(job, uncut)
    }

    /// Asks one source for [`Job::order`] of jobs with the same goal, and keeps what it gives.
    pub(super) async fn take_all(&self, source: Source<'_>, jobs: &[Job]) -> Result<()> {
        let asker = Asker { session: &self.session, goal: &jobs[0].goal, source, rival: None, round: 0 };
        let Some(mut answers) = asker.ask(jobs.iter().map(Job::order).collect()).await? else {
            return Ok(());
        };
        for _ in jobs {
            let (job, head) = match answers.next().await? {
                Answer::Parcel(_, Head::Lacking) => continue,
                Answer::Parcel(place, head) => (&jobs[place], head),
                Answer::Declined | Answer::Quiet => break,
            };
            let uncut =
                Uncut::read(&mut answers.call, (&job.layout, &job.extent), head, &self.room.pool).await?;
            answers.count(uncut.bytes());
            self.put(job, uncut)?;
        }
        answers.call.finish();
        Ok(())
    }

    fn intake(self: &Arc<Self>, Job { goal, layout, extent, .. }: &Job, may_be_whole: bool) -> Arc<Intake> {
        let mut intakes = self.intakes.lock();
        let fits = |it: &Inlet| {
            (&it.goal, it.may_be_whole) == (goal, may_be_whole) && !it.ended.lock().contains(&extent.index)
        };
        let intake = intakes.iter().find(|intake| fits(&intake.cache)).cloned().unwrap_or_else(|| {
            let inlet = Inlet {
                keep: Arc::downgrade(self),
                goal: goal.clone(),
                layout: layout.clone(),
                may_be_whole,
                ended: Mutex::default(),
                used: Instant::now().into(),
            };
            let intake =
                Intake::start(&self.session, (goal, layout), form(may_be_whole), &self.room.pool, inlet);
            intakes.push_mut(Arc::new(intake)).clone()
        });
        *intake.cache.used.lock() = Instant::now();
        intake
    }

    pub(super) fn end_idle_intakes(&self) {
        let is_in_use =
            |it: &Arc<Intake>| Arc::strong_count(it) > 1 || it.cache.used.lock().elapsed() < CUTS_LAST;
        self.intakes.lock().retain(is_in_use);
    }

    /// What doesn't fit is dropped. Whoever asks for an extent without a base has made room for it.
    fn put(&self, job: &Job, uncut: Uncut) -> Result<()> {
        let (Job { goal, extent, kept, .. }, room, bytes) = (job, &self.room, uncut.bytes());
        match uncut {
            Uncut::Deltas(deltas, seals) if room.fits_deltas(bytes) => {
                self.link_up(job, deltas, seals)?
                    .into_iter()
                    .for_each(|link| kept.chain.lock().add_link(link));
            }
            Uncut::Whole(whole) if State::of(whole.seal()) != job.state() => return Err(unexpected_answer()),
            Uncut::Whole(whole) if goal.base.is_none() || room.fits_deltas(bytes) => {
                let others = if self.is_far(extent) && self.keeps(extent.index) { EARLIER_BASES } else { 0 };
                kept.chain.lock().add_base(Base::new(room, whole), others);
            }
            Uncut::Deltas(..) | Uncut::Whole(_) => {}
        }
        room.fetched_bytes.fetch_add(bytes, Relaxed);
        kept.arrivals.fetch_add(1, Relaxed);
        Ok(())
    }

    /// Checks that deltas lead, one after the other, from the job's base to its state.
    fn link_up(&self, job: &Job, deltas: Vec<(Hop, Bytes)>, seals: Vec<Seal>) -> Result<Vec<Link>> {
        let (index, mut links) = (job.extent.index, Vec::<Link>::new());
        let start = ExtentId { publish: job.goal.base.ok_or_else(unexpected_answer)?, index };
        for ((hop, bytes), seal) in deltas.into_iter().zip(seals) {
            let from = links.last().map_or(State { id: start, digest: hop.from }, Link::to);
            let is_of_extent = (seal.id.index, u64::from(seal.len)) == (index, job.len());
            if is_of_extent && from.id < seal.id && (from.digest, seal.digest()) == (hop.from, hop.to) {
                links.push(Link { from, seal, hop, _charge: self.room.charge(bytes.len() as u64), bytes });
            }
        }
        match links.last().map(Link::to) == Some(job.state()) {
            true => Ok(links),
            false => Err(Error::unavailable("the deltas don't lead to the extent that was asked for")),
        }
    }
}

impl Cache for Inlet {
    fn put(&self, extent: &Located, uncut: Uncut) -> Result<()> {
        let keep = self.keep.upgrade().ok_or_else(|| Error::unavailable("the model is no longer kept"))?;
        keep.put(&keep.job(&self.goal, &self.layout, Arc::new(extent.clone())), uncut)?;
        self.ended.lock().insert(extent.index);
        Ok(())
    }
}
