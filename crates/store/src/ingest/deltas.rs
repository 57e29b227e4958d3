//! Taking deltas onto chains.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use bytes::Bytes;
use futures::future::OptionFuture;
use reshard_base::{Error, Result};
use reshard_net::Connection;
use reshard_plan::Lanes;
use reshard_session::{
    Session,
    serve::{Failure, Served, reply},
};
use reshard_wire::{
    Durability,
    chain::{Link, State},
    message::{Body, Change, StoreResponse, Witness},
};

use super::Ingest;
use crate::{
    arrival::{Arrival, Offer, check_new_delta},
    chain::{Chain, MAX_CHAIN_LENGTH},
    chains::Part,
    copy::ExtentCopy,
    fault::Fault,
    header::DeltaFrame,
    verifier::Check,
};

impl Ingest {
    /// The chain that a delta may be put on: that of exactly its parent, checked, as durable as the delta must be,
    /// and not too long. If this store lacks it or has it damaged, it is taken from the `sources`: holders, and stand-ins.
    pub(crate) async fn footing(
        self: &Arc<Self>,
        session: &Session,
        link: &Link,
        sources: (&[String], &[String]),
        offer: &Offer,
    ) -> Result<Option<Chain>> {
        let durability = offer.durability;
        let find = async {
            self.verifier.look_at_chain(link.parent).await?;
            match self.verifier.settle(link.parent, durability, Check::Unchecked).await {
                Err(Fault::Absent(_)) => {
                    self.repairer.take_over(session, link.parent, sources, offer).await?
                }
                chain => chain?,
            };
            self.compactor.fold_if_full(link.parent).await?;
            self.verifier.settle(link.parent, durability, Check::Unchecked).await
        };
        match find.await {
            Ok(chain) => Ok(Some(chain).filter(|chain| chain.head().seal.len == link.seal.len)),
            Err(Fault::Failed(error)) => Err(error),
            Err(_) => Ok(None),
        }
    }

    /// Whether this delta is in quarantine here. It may not give its seal, so only the whole extent will do.
    pub(crate) fn has_refused(&self, link: &Link) -> bool {
        let is_it = |copy: &Arc<ExtentCopy>| copy.link.as_ref().is_some_and(|own| own.sum == link.sum);
        let index = self.chains.index.lock();
        index.candidates(State::of(&link.seal)).any(|copy| copy.quarantined.load(Relaxed) && is_it(copy))
    }

    /// Keeps a delta for a holder that is away or slow. It asks no other store for anything.
    pub(super) async fn stand_in(
        self: &Arc<Self>,
        connection: &mut Connection,
        offer: &Offer,
        parent: State,
        change: Change,
    ) -> Served {
        let Change::Delta { len, sum, inline, witness } = change else {
            return Err(Error::invalid("a stand-in takes only deltas").into());
        };
        let link = Link { seal: offer.seal.clone(), parent, count: 0, len, sum };
        link.check()?;
        let arrival = self.receive_delta(connection, offer, &link, witness, inline).await?;
        self.for_writer(connection, offer, self.keep_delta(link, arrival, offer.durability)).await
    }

    /// Reads a delta and checks its bytes. Unless it came `inline`, the writer is asked for it.
    pub(super) async fn receive_delta(
        self: &Arc<Self>,
        connection: &mut Connection,
        offer: &Offer,
        link: &Link,
        witness: Witness,
        inline: Option<Bytes>,
    ) -> Result<Arrival, Failure> {
        let transfer = inline.is_none().then(|| offer.transfer(link.len, connection));
        let admitted = async {
            if offer.durability == Durability::Memory {
                Box::pin(self.compactor.make_room_for_delta(link)).await?;
            }
            let permit = OptionFuture::from(transfer.map(|transfer| self.admission.enter(transfer))).await;
            Ok((permit, self.cache.buffer_for_delta(link).await?))
        };
        let (permit, mut arrival) = self.for_writer(connection, offer, admitted).await?;
        let delta = &mut arrival.buffer[DeltaFrame::of(link).delta()];
        match inline {
            Some(inline) if inline.len() == delta.len() => delta.copy_from_slice(&inline),
            Some(_) => return Err(Error::invalid("a delta isn't as long as its offer says").into()),
            None => ask_for_delta(connection, delta).await?,
        }
        drop(permit);
        let link = link.clone();
        let check = move |_: &Self| {
            check_new_delta(&link, witness, &arrival.buffer[DeltaFrame::of(&link).delta()]).map(|()| arrival)
        };
        self.for_writer(connection, offer, self.blocking(check)).await
    }

    /// Returns once the delta itself is as safe as asked.
    async fn keep_delta(
        self: &Arc<Self>,
        link: Link,
        arrival: Arrival,
        durability: Durability,
    ) -> Result<()> {
        // A stand-in may have the chain, from when it was a holder.
        self.compactor.make_way(link.parent, 1).await?;
        let (len, copy) = (link.len, ExtentCopy::of_delta(link, arrival.buffer));
        self.keep_listed(copy, arrival.counted, durability).await?;
        self.stored_bytes.fetch_add(len.into(), Relaxed);
        Ok(())
    }

    /// Keeps a whole extent as its delta from `parent`, if this store has that and the delta is short.
    pub(crate) async fn save_as_delta(
        self: &Arc<Self>,
        offer: &Offer,
        (parent, lanes): (State, Lanes),
        whole: Arrival,
    ) -> Result<()> {
        let (seal, durability) = (offer.seal.clone(), offer.durability);
        let _anchor = self.chains.index.lock().anchor(parent.id);
        let mut link = Link { seal: seal.clone(), parent, count: 0, len: 0, sum: 0 };
        let find_old = async {
            self.verifier.look_at_chain(parent).await.ok()?;
            let chain = self.verifier.settle(parent, durability, Check::Unchecked).await.ok()?;
            let fits = chain.head().seal.len == offer.seal.len && chain.deltas.len() < MAX_CHAIN_LENGTH;
            let count = chain.next_count(&self.chains.index.lock());
            Some((count, self.cache.read_once(fits.then(|| chain.head())?).await.ok()?))
        };
        let old = if link.check().is_ok() { find_old.await } else { None };
        let Some((count, old)) = old else { return self.save(seal, whole, durability).await };
        let (delta, whole) = self
            .blocking(move |part| (part.chains.proven_delta(&seal, &lanes, &old.bytes, &whole.buffer), whole))
            .await;
        if let Some(delta) = delta {
            (link.count, link.len, link.sum) = (count, delta.bytes.len() as u32, delta.checksum);
            // Waiting for memory while holding some could last for ever, so the whole is kept if there is none.
            if link.check().is_ok()
                && let Some(mut arrival) = self.cache.buffer_for_delta_now(&link)
            {
                drop(whole);
                arrival.buffer[DeltaFrame::of(&link).delta()].copy_from_slice(&delta.bytes);
                return self.save_delta(link, arrival, durability).await;
            }
        }
        self.save(link.seal, whole, durability).await
    }

    /// Returns once the delta and all that it rests on are as safe as asked.
    pub(crate) async fn save_delta(
        self: &Arc<Self>,
        link: Link,
        arrival: Arrival,
        durability: Durability,
    ) -> Result<()> {
        let state = State::of(&link.seal);
        self.keep_delta(link, arrival, durability).await?;
        let chain =
            self.verifier.settle(state, durability, Check::Unchecked).await.map_err(|fault| match fault {
                Fault::Failed(error) => error,
                _ => Error::unavailable(format!(
                    "store {} has lost what {} rests on",
                    self.chains.id, state.id
                )),
            })?;
        self.compactor.note_growth(&chain, self.verifier.awaits_proof(&chain));
        Ok(())
    }
}

async fn ask_for_delta(connection: &mut Connection, delta: &mut [u8]) -> Served {
    reply(connection, StoreResponse::Admitted { delta: true, takes_coded: false }, &[]).await?;
    let read = async {
        if connection.recv::<Body>().await? != Body::Delta(delta.len() as u32) {
            return Err(Error::invalid("what came isn't the delta that was offered"));
        }
        connection.read_payload(delta).await
    };
    read.await.map_err(Failure::Broken)
}
