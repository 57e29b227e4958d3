//! Passing an order on as it is, for what a keeper doesn't cut itself. Equal orders still cross only once.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::Mutex;
use reshard_base::{Error, Hash, Result, timing::KEEPER_LINGERS, wire};
use reshard_session::{Effort, unexpected_answer};
use reshard_source::{Deltas, Parcel, check_stencils};
use reshard_transfer::fetch::{Answers, Fetch, Source};
use reshard_wire::{
    PublishId,
    message::{Form, Head, Tier},
};
use tokio::{
    sync::{OnceCell, Semaphore},
    time::Instant,
};

use super::{Job, Keep, chain::CUTS_PER_DELTA, room::Charge};
use crate::{patches::longest_patches, uncut::bytes_of_deltas};

/// How many orders are being passed on to stores at a time.
const ORDERS_AT_ONCE: usize = 48;

struct Fetched {
    head: Head,
    body: Bytes,
    /// The same bytes, if they are uncut deltas.
    deltas: Option<Arc<Deltas>>,
    _charge: Charge,
}

impl Fetched {
    /// The parcel, if it has the checksum that it was given when it was cut.
    fn parcel(&self, job: &Job, form: &Form) -> Result<Parcel> {
        match (&self.head, form) {
            (Head::Packed { sum }, Form::Packed(name, _)) if name.checksum(&self.body) == *sum => {}
            (Head::Patches(head), Form::Patches(name, _) | Form::Fingerprints(name, _)) => {
                head.split(*name, job.goal.base, &self.body)?;
            }
            (Head::Hops(..), Form::Deltas) if self.deltas.as_ref().is_some_and(|it| it.check().is_ok()) => {}
            _ => return Err(Error::unavailable("the parcel's checksum is wrong")),
        }
        Ok(Parcel::new(self.head.clone(), vec![self.body.clone()]))
    }
}

struct Entry {
    publish: PublishId,
    extent: u32,
    asked: Instant,
    fetched: Arc<OnceCell<Fetched>>,
}

/// The parcels that stores have cut, by the hashes of their orders.
pub(super) struct Forwarded {
    entries: Mutex<BTreeMap<Hash, Entry>>,
    turns: Semaphore,
}

impl Default for Forwarded {
    fn default() -> Self {
        Self { entries: Mutex::default(), turns: Semaphore::new(ORDERS_AT_ONCE) }
    }
}

impl Forwarded {
    /// The publish and the extent of each.
    pub fn list(&self) -> Vec<(PublishId, u32)> {
        self.entries.lock().values().map(|entry| (entry.publish, entry.extent)).collect()
    }

    /// Drops those that are idle, and those of some publishes unless they are being asked for.
    pub fn trim(&self, goes: impl Fn(PublishId) -> bool) {
        let stays =
            |it: &Entry| !goes(it.publish) && it.asked.elapsed() < KEEPER_LINGERS && it.fetched.initialized();
        self.entries.lock().retain(|_, entry| Arc::strong_count(&entry.fetched) > 1 || stays(entry));
    }
}

impl Keep {
    /// The parcel as a store cuts it.
    pub(super) async fn forward(&self, job: &Job, form: &Form) -> Result<Parcel> {
        Ok(self.share(job, form).await?.0)
    }

    /// What a store gives to lead from the job's base to its state, with the cuts that have been made of that.
    pub(super) async fn forward_uncut(&self, job: &Job) -> Result<Arc<Deltas>> {
        self.share(job, &Form::Deltas).await?.1.ok_or_else(unexpected_answer)
    }

    async fn share(&self, job: &Job, form: &Form) -> Result<(Parcel, Option<Arc<Deltas>>)> {
        let Forwarded { entries, turns } = &self.forwarded;
        let key = Hash::of(&wire::encode(&(&job.goal, job.state(), form)));
        let fetched = {
            let mut entries = entries.lock();
            let fetched = entries.remove(&key).map(|entry| entry.fetched).unwrap_or_default();
            let (publish, extent) = (job.goal.publish, job.extent.index);
            entries.insert(key, Entry { publish, extent, asked: Instant::now(), fetched: fetched.clone() });
            fetched
        };
        let fetch = || async {
            let _turn = turns.acquire().await;
            self.fetch_parcel(job, form).await
        };
        let fetched = fetched.get_or_try_init(fetch).await?;
        let parcel = fetched.parcel(job, form).map(|parcel| (parcel, fetched.deltas.clone()));
        if !self.room.fits_whole(0) {
            self.forwarded.trim(|publish| publish != job.goal.publish);
        }
        if parcel.is_err() || !self.room.fits_deltas(0) {
            entries.lock().remove(&key);
        }
        parcel
    }

    /// The parcel as another keeper gives it.
    pub(super) async fn pass_on(&self, address: &str, job: &Job, form: &Form) -> Result<Parcel> {
        let (keeper, order) = (Source::optional(Tier::Keeper, address), job.order_of(form));
        self.read_first(job, form, Fetch::parcel(&self.session, &job.goal, &order, [keeper]))
            .await?
            .parcel(job, form)
    }

    async fn fetch_parcel(&self, job: &Job, form: &Form) -> Result<Fetched> {
        let stores = Vec::from_iter(job.extent.addresses_for(job.goal.base.is_some()).map(Source::store));
        let order = job.order_of(form);
        self.read_first(
            job,
            form,
            Fetch::parcel(&self.session, &job.goal, &order, stores).leaving_a_quiet_one(),
        )
        .await
    }

    async fn read_first<'a>(
        &self,
        job: &Job,
        form: &Form,
        mut fetch: Fetch<'a, (Head, Answers<'a>)>,
    ) -> Result<Fetched> {
        while let Some((source, answer)) = fetch.next().await {
            match async { self.read_parcel(job, form, answer?).await }.await {
                Ok(fetched) => return Ok(fetched),
                Err(error) if source.tier == Tier::Store => {
                    self.session.note_failure(Effort::Pull(job.goal.publish), &error)
                }
                Err(_) => {}
            }
        }
        Err(Error::not_found("no store gives this keeper the parcel"))
    }

    async fn read_parcel(
        &self,
        job: &Job,
        form: &Form,
        (head, mut answers): (Head, Answers<'_>),
    ) -> Result<Fetched> {
        let bytes = match (&head, form) {
            (Head::Packed { .. }, Form::Packed(_, gather)) => gather.check(job.len())?.into(),
            (Head::Patches(head), Form::Patches(_, stencils) | Form::Fingerprints(_, stencils))
                if head.bytes() <= longest_patches(check_stencils(stencils, job.len())?) =>
            {
                head.bytes()
            }
            (Head::Hops(hops, _), Form::Deltas) => bytes_of_deltas(hops, job.len())?,
            _ => return Err(unexpected_answer()),
        };
        let body: Bytes = answers.call.read_new(bytes as usize).await?.into();
        answers.finish(bytes);
        self.room.fetched_bytes.fetch_add(bytes, Relaxed);
        let mut rest = body.clone();
        let deltas = if let Head::Hops(hops, _) = &head {
            Some(Arc::new(Deltas::new(
                hops.iter().map(|hop| (*hop, rest.split_to(hop.len as usize))).collect(),
            )))
        } else {
            None
        };
        let cut_bytes = deltas.as_ref().map_or(0, |_| CUTS_PER_DELTA * bytes);
        let fetched = Fetched { head, body, deltas, _charge: self.room.charge(bytes + cut_bytes) };
        fetched.parcel(job, form).map(|_| fetched)
    }
}
