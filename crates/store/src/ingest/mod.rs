//! Taking extents in from writers.

mod admission;
mod deltas;

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use reshard_base::{Error, ErrorKind, Result};
use reshard_net::Connection;
use reshard_session::{
    Session,
    serve::{Failure, Served, reply, working},
};
use reshard_wire::{
    Durability, ExtentId, Seal,
    chain::{Link, State, check_seal},
    message::{Body, Change, Descent, StoreResponse},
};
use tokio::{sync::Semaphore, time::Instant};
use tokio_util::task::task_tracker::TaskTrackerToken;

use self::admission::{Admission, Transfer};
use crate::{
    arrival::{Arrival, Offer, check_arrival, check_parent, read_chunks},
    cache::Cache,
    chains::{Chains, Part},
    compactor::Compactor,
    copy::ExtentCopy,
    file::ExtentFile,
    header::{DeltaFrame, Header},
    health::Verdict,
    repairer::Repairer,
    verifier::{Check, Verifier},
};

/// How many files are written at a time. Their syncs share the file system's commits, and each takes a thread.
const WRITES_AT_ONCE: usize = 64;
/// Two shorter extents would leave the link idle for much of the time between them.
const MIN_BYTES_TO_GIVE_WAY: u32 = 4 << 20;

impl Offer {
    /// Whether it needs the disk, and another store's would do.
    fn may_leave(&self) -> bool {
        self.durability == Durability::Disk && !self.insists
    }

    /// Whether its writer is sent away. Even one that insists can't wait for a disk that hangs, since it would neither ask
    /// for room elsewhere nor ever give up.
    fn is_refused_by(&self, disk: &Verdict) -> bool {
        disk.is_slow && self.may_leave() || disk.hangs && self.durability == Durability::Disk
    }

    /// The sending of so many bytes for it.
    fn transfer(&self, len: u32, connection: &Connection) -> Transfer {
        let (group, turn) = (self.seal.id.publish.group, self.turn);
        Transfer {
            group,
            turn,
            bytes: len.into(),
            is_on_the_link: !connection.is_local(),
            may_give_way: false,
        }
    }
}

/// Takes extents and deltas from writers.
pub struct Ingest {
    chains: Arc<Chains>,
    cache: Arc<Cache>,
    compactor: Arc<Compactor>,
    verifier: Arc<Verifier>,
    repairer: Arc<Repairer>,
    admission: Admission,
    writes: Arc<Semaphore>,
    stored_bytes: AtomicU64,
}

impl Part for Ingest {
    fn chains(&self) -> &Chains {
        &self.chains
    }
}

impl Ingest {
    pub(crate) fn new(
        chains: Arc<Chains>,
        cache: Arc<Cache>,
        compactor: Arc<Compactor>,
        verifier: Arc<Verifier>,
        repairer: Arc<Repairer>,
    ) -> Arc<Self> {
        let (admission, writes) =
            (Admission::new(cache.memory.limit()), Semaphore::new(WRITES_AT_ONCE).into());
        Arc::new(Self {
            chains,
            cache,
            compactor,
            verifier,
            repairer,
            admission,
            writes,
            stored_bytes: 0.into(),
        })
    }

    pub(crate) fn stored_bytes(&self) -> u64 {
        self.stored_bytes.load(Relaxed)
    }

    /// Takes an extent from a writer, and answers once it is as safe as asked.
    pub async fn put(
        self: &Arc<Self>,
        session: &Session,
        connection: &mut Connection,
        offer: Offer,
        descent: Option<Descent>,
    ) -> Served {
        self.chains.traffic.note();
        check_seal(&offer.seal)?;
        let offer = Offer { durability: self.chains.at_least(offer.durability), ..offer };
        // An extent on no chain can go elsewhere for nothing, so it doesn't wait to see whether a late write was a hiccup.
        let is_on_a_chain = descent.as_ref().is_some_and(|descent| !descent.is_for_stand_in);
        if !is_on_a_chain && offer.may_leave() && self.chains.files.health.is_suspect() {
            return Err(self.chains.slow_disk().into());
        }
        let state = State::of(&offer.seal);
        let parent = descent.as_ref().map(|Descent { base, .. }| State {
            id: ExtentId { publish: base.publish, ..state.id },
            digest: base.digest,
        });
        if !self.for_writer(connection, &offer, self.has(state, offer.durability)).await? {
            match self.take(session, connection, &offer, parent.zip(descent)).await {
                Err(Failure::Refused(error)) if error.kind == ErrorKind::Full => {
                    return Err(self.compactor.refuse(&offer, error).await.into());
                }
                taken => taken?,
            }
            self.chains.traffic.note();
        }
        // The delta, if it has that beside the whole.
        let kept = self.chains.index.lock().sound(state.id).next_back().cloned();
        let link = kept.as_ref().and_then(|copy| copy.link.as_ref());
        let is_delta = link.is_some_and(|link| Some(link.parent) == parent);
        let plain_bytes =
            crate::file_bytes(link.map_or(offer.seal.len as usize, |it| DeltaFrame::of(it).len()));
        let file_bytes = kept.and_then(|copy| copy.file.get().map(ExtentFile::bytes)).unwrap_or(plain_bytes);
        reply(connection, StoreResponse::Kept { is_delta, file_bytes }, &[]).await
    }

    /// Runs a part of a put. A writer that has other stores to try is sent away as soon as the disk is slow.
    async fn for_writer<T>(
        &self,
        connection: &mut Connection,
        offer: &Offer,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T, Failure> {
        working(connection, self.chains.unless_disk(|disk| offer.is_refused_by(disk), Box::pin(work))).await
    }

    /// Keeps the extent as a delta if it can, and otherwise whole.
    async fn take(
        self: &Arc<Self>,
        session: &Session,
        connection: &mut Connection,
        offer: &Offer,
        descent: Option<(State, Descent)>,
    ) -> Served {
        match descent {
            Some((parent, Descent { is_for_stand_in: true, change, .. })) => {
                return self.stand_in(connection, offer, parent, change).await;
            }
            Some((
                parent,
                Descent { holders, stand_ins, change: Change::Delta { len, sum, inline, witness }, .. },
            )) => {
                let link = Link { seal: offer.seal.clone(), parent, count: 0, len, sum };
                let _anchor = self.chains.index.lock().anchor(parent.id);
                let footing = self.footing(session, &link, (&holders, &stand_ins), offer);
                if link.check().is_ok()
                    && !self.has_refused(&link)
                    && let Some(chain) = self.for_writer(connection, offer, footing).await?
                {
                    check_parent(&link, witness, &chain.head().seal)?;
                    let count = chain.next_count(&self.chains.index.lock());
                    drop(chain);
                    let link = Link { count, ..link.clone() };
                    let arrival = self.receive_delta(connection, offer, &link, witness, inline).await?;
                    return self
                        .for_writer(connection, offer, self.save_delta(link, arrival, offer.durability))
                        .await;
                }
            }
            Some((parent, Descent { change: Change::Unknown(lanes), .. })) => {
                lanes.check(offer.seal.len as usize)?;
                let whole = self.take_whole(connection, offer).await?;
                return self
                    .for_writer(connection, offer, self.save_as_delta(offer, (parent, lanes), whole))
                    .await;
            }
            None => self.chains.index.lock().forgo_origin(offer.seal.id),
        }
        let whole = self.take_whole(connection, offer).await?;
        self.for_writer(connection, offer, self.save(offer.seal.clone(), whole, offer.durability)).await
    }

    async fn take_whole(&self, connection: &mut Connection, offer: &Offer) -> Result<Arrival, Failure> {
        let may_give_way = offer.seal.len >= MIN_BYTES_TO_GIVE_WAY
            && !connection.is_loopback()
            && !connection.round_trip().is_long();
        let transfer = Transfer { may_give_way, ..offer.transfer(offer.seal.len, connection) };
        let admitted = async {
            let permit = self.admission.enter(transfer).await;
            Ok((permit, self.cache.buffer_for(&offer.seal).await?))
        };
        let (permit, mut arrival) = self.for_writer(connection, offer, admitted).await?;
        let takes_coded = self.chains.environment.may_code_on(connection);
        reply(connection, StoreResponse::Admitted { delta: false, takes_coded }, &[]).await?;
        match connection.recv::<Body>().await.map_err(Failure::Broken)? {
            Body::Full => {}
            Body::Coded => {
                connection.expect_coded();
                self.chains.environment.note_coded(offer.seal.len.into());
            }
            Body::Delta(_) => return Err(Failure::Broken(Error::invalid("a delta came unasked"))),
        }
        if offer.durability == Durability::Disk {
            // If there is no memory for it now, it is made when the file is written.
            arrival.tail =
                self.chains.files.begin_tail(&Header::of_extent(&offer.seal), arrival.buffer.len()).ok();
        }
        let began = Instant::now();
        let sums = read_chunks(connection, &mut arrival).await.map_err(Failure::Broken)?;
        permit.note_read(began.elapsed(), self.chains.rebuilds.idle_for());
        Ok(check_arrival(&offer.seal, &sums).map(|()| arrival)?)
    }

    /// Whether it has the extent already, as durably as asked. It is listed then, even if it was only an ancestor.
    pub(crate) async fn has(self: &Arc<Self>, state: State, durability: Durability) -> Result<bool> {
        self.chains.check_fit()?;
        let _anchor = self.chains.index.lock().anchor(state.id);
        let has_it = self.verifier.look_at_chain(state).await.is_ok()
            && self.verifier.settle(state, durability, Check::Unchecked).await.is_ok();
        has_it.then(|| self.chains.index.lock().list(state.id));
        Ok(has_it)
    }

    pub(crate) async fn save(
        self: &Arc<Self>,
        seal: Seal,
        arrival: Arrival,
        durability: Durability,
    ) -> Result<()> {
        let (len, copy) = (seal.len, ExtentCopy::of_whole(seal, arrival.buffer));
        *copy.tail.lock() = arrival.tail;
        self.keep_listed(copy, arrival.counted, durability).await?;
        self.stored_bytes.fetch_add(len.into(), Relaxed);
        Ok(())
    }

    /// Adds a copy that has arrived to the inventory, once it is as safe as asked.
    pub(crate) async fn keep_listed(
        self: &Arc<Self>,
        copy: Arc<ExtentCopy>,
        counted: TaskTrackerToken,
        durability: Durability,
    ) -> Result<()> {
        if durability == Durability::Memory {
            self.chains.index.lock().insert_listed(copy)?;
            // If the store began to stop meanwhile, this copy may not be saved with the rest.
            return self.chains.check_running();
        }
        // The thread keeps the turn, so that writers who hang up can't pile threads onto a disk that hangs.
        let turn = self.writes.clone().acquire_owned().await;
        self.blocking(move |part| {
            let _held = (counted, turn);
            part.compactor.save_making_room(&copy, 0)?;
            if copy.file.get().is_some_and(ExtentFile::is_in_doubt) {
                part.verifier.read_back_or_free(&copy)?;
            }
            part.chains.index.lock().insert_listed(copy)
        })
        .await
    }
}
