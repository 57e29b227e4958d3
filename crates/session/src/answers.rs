//! Answers of the leader that many hosts get alike: layouts, manifests and announcements.
//!
//! The leader's link would carry each of them once for every host. So a host with a roster is only told the
//! answer's hash. One member, the courier, fetches the bytes from the leader, and the rest fetch them from it.
//! The hash came from the leader, so the answer is the leader's, whoever carried it.
//!
//! Far from the leader, that fetch would double each call's time. There the courier is always the first member, which
//! makes its own calls in full, and so has the bytes when the others have the hash. See `journal/round-trips.md`.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use reshard_base::{
    Error, ErrorKind, Hash, Result,
    wire::{decode, encode},
};
use reshard_net::Address;
use reshard_wire::{
    HoldId, Manifest, Selector,
    message::{CatalogRequest, CatalogResponse, Heard, PeerRequest, PeerResponse, Resolved},
};
use tokio::time::{Instant, timeout, timeout_at};

use crate::Session;
use crate::expect;

/// With fewer hosts than this, a courier costs more round trips than it saves the leader.
const MIN_COURIERS: usize = 3;
/// How long a courier may take before the next member is asked too.
const FIRST_COURIER_TIME: Duration = Duration::from_millis(200);
/// How long each further turn of couriers may take, and how long one may be silent.
const COURIER_TIME: Duration = Duration::from_secs(1);
/// A call on a new connection takes four, and this leaves one to spare.
const ROUND_TRIPS_OF_A_CALL: u32 = 5;
/// A far courier waits for one part in this many of a round trip for the answer to a call of its own.
const OWN_ANSWER_ONE_IN: u32 = 4;

/// What a host has heard of a publish, and the announcements that told it.
pub type Announced<'a> = Option<(Heard, &'a [Manifest])>;

impl Session {
    /// Resolves and holds a version. The manifest is the leader's, also if it was put together from announcements.
    pub(crate) async fn resolve(
        &self,
        model: &str,
        selector: Selector,
        hold: HoldId,
        announced: Announced<'_>,
    ) -> Result<Resolved> {
        let ask = async |selector, heard| {
            let (model, by_node) = (model.to_owned(), self.own.is_some());
            let request = CatalogRequest::Resolve { model, selector, hold, by_node, heard };
            expect!(self.call_alike(&request).await?, CatalogResponse::Resolved(resolved) => resolved)
        };
        let (heard, parts) = announced.unzip();
        let mut resolved = ask(selector.clone(), heard).await?;
        let Some(hash) = resolved.abridged_from.take() else { return Ok(resolved) };
        resolved.manifest = Manifest::joined(parts.into_iter().flatten().chain([&resolved.manifest]));
        // An extent may have been stored again since it was announced.
        let is_equal = resolved.manifest.hash() == hash;
        tracing::debug!(is_equal, "a manifest was put together from announcements");
        if is_equal { Ok(resolved) } else { ask(selector, None).await }
    }

    /// Gives the members of this host's roster, itself among them.
    pub fn set_couriers(&self, members: Vec<String>) {
        *self.couriers.lock() = members;
    }

    /// [`Self::call`], for a request that other hosts make too and that may be made twice.
    pub async fn call_alike(&self, request: &CatalogRequest) -> Result<CatalogResponse> {
        let response = match self.takes_hashes() {
            true => self.call(&CatalogRequest::ByHash(encode(request).into())).await?,
            false => self.call(request).await?,
        };
        self.unhash(request, response).await
    }

    /// Whether this host is the courier of a roster that is far from the leader.
    fn is_far_courier(&self) -> bool {
        let couriers = self.couriers.lock();
        couriers.len() >= MIN_COURIERS
            && self.own.as_ref().map(|(own, _)| own) == couriers.first()
            && self.round_trip().is_long()
    }

    pub(crate) fn takes_hashes(&self) -> bool {
        !self.is_far_courier() && self.couriers.lock().len() >= MIN_COURIERS
    }

    /// The answer to `request`, of which the leader may have given only the hash.
    pub(crate) async fn unhash(
        &self,
        request: &CatalogRequest,
        response: CatalogResponse,
    ) -> Result<CatalogResponse> {
        let CatalogResponse::Hashed(hash) = response else {
            if self.is_far_courier() {
                let bytes = Bytes::from(encode(&response));
                self.answers.insert(Hash::of(&bytes), bytes);
                self.answer_kept.notify_waiters();
            }
            return Ok(response);
        };
        match Box::pin(self.ask_couriers(hash)).await {
            Ok(bytes) => decode(&bytes, "the leader's answer"),
            // The leader that had it has gone, or has forgotten it.
            Err(error) if error.kind == ErrorKind::NotFound => self.call(request).await,
            Err(error) => Err(error),
        }
    }

    /// What distance may add to a call to the leader, or to a store beside it. Short timeouts grow by this.
    pub fn way_to_leader(&self) -> Duration {
        let round_trip = self.round_trip();
        if round_trip.is_long() { ROUND_TRIPS_OF_A_CALL * round_trip.usual } else { Duration::ZERO }
    }

    /// Asks one more courier whenever those so far are late or have failed, and at last the leader. The first answer counts.
    ///
    /// All hosts turn to the same second courier, so a silent first one costs the leader only one more copy. A first one that
    /// another has overtaken gets no head start until it has won again, or it would delay every answer.
    async fn ask_couriers(&self, hash: Hash) -> Result<Bytes> {
        let (couriers, way) = (self.couriers_of(hash), self.way_to_leader());
        let was_overtaken = self.overtaken_courier.lock().as_ref() == couriers.first();
        let head_start = if was_overtaken { Duration::ZERO } else { FIRST_COURIER_TIME + way };
        let ask = async |turn: usize| {
            let bytes = self.ask_courier(hash, &couriers[turn]).await?;
            let mut overtaken = self.overtaken_courier.lock();
            match turn {
                0 => _ = overtaken.take_if(|courier| *courier == couriers[0]),
                _ => *overtaken = Some(couriers[0].clone()),
            }
            Some(bytes)
        };
        let (began, mut asked) = (Instant::now(), FuturesUnordered::new());
        for turn in 0..couriers.len() {
            asked.push(ask(turn));
            let next_turn = began + if turn == 0 { head_start } else { (COURIER_TIME + way) * turn as u32 };
            if let Ok(Some(bytes)) = timeout_at(next_turn, first_answer(&mut asked)).await {
                return Ok(bytes);
            }
        }
        tokio::select! {
            biased;
            Some(bytes) = first_answer(&mut asked) => Ok(bytes),
            answer = self.answer(hash) => answer,
        }
    }

    /// This host's couriers, in their turns. Two members are the first couriers, two more the next, then four, and so on.
    /// A host asks one of each turn before its own. So while couriers are slow the leader's load only doubles, where a whole
    /// fleet that turned to it at once would fill its link. See `journal/the-target.md`.
    fn couriers_of(&self, hash: Hash) -> Vec<String> {
        let first = if self.round_trip().is_long() { 0 } else { usize::from(hash.0[0]) };
        let members = self.couriers.lock();
        let member = |place: usize| &members[(first + place) % members.len()];
        let is_own = |place: &usize| self.own.as_ref().is_some_and(|(own, _)| own == member(*place));
        let own_place = (0..members.len()).find(is_own).unwrap_or(members.len());
        let counts = (1..).map(|turn| 1 << turn).take_while(|count| 2 * count <= own_place);
        let places = (0..members.len().min(2)).chain(counts.map(|count| count + own_place % count));
        places.map(|place| member(place).clone()).collect()
    }

    async fn ask_courier(&self, hash: Hash, courier: &str) -> Option<Bytes> {
        if self.own.as_ref().is_some_and(|(own, _)| own == courier) {
            return self.answer(hash).await.ok();
        }
        match self.ask(&Address::Tcp(courier.to_owned()), &PeerRequest::Answer(hash), COURIER_TIME).await {
            Ok(PeerResponse::Answer(bytes)) if Hash::of(&bytes) == hash => Some(bytes),
            _ => None,
        }
    }

    /// The encoded answer with this hash, fetched once from the leader. A courier never asks another, so they
    /// can't wait for each other.
    pub async fn answer(&self, hash: Hash) -> Result<Bytes> {
        let round_trip = self.round_trip();
        if round_trip.is_long() {
            _ = timeout(round_trip.least / OWN_ANSWER_ONE_IN, self.until_kept(hash)).await;
        }
        let fetch = async {
            let response = self.call(&CatalogRequest::Answer(hash)).await?;
            let bytes = expect!(response, CatalogResponse::Answer(bytes) => bytes)?;
            (Hash::of(&bytes) == hash)
                .then_some(bytes)
                .ok_or_else(|| Error::unavailable(format!("the leader's answer {hash} arrived damaged")))
        };
        self.answers.get_or_fetch(hash, fetch).await
    }

    async fn until_kept(&self, hash: Hash) {
        loop {
            let kept = self.answer_kept.notified();
            if self.answers.get(hash).is_some() {
                return;
            }
            kept.await;
        }
    }
}

/// It gives `None` once all have failed. Cancel-safe.
async fn first_answer(asked: &mut FuturesUnordered<impl Future<Output = Option<Bytes>>>) -> Option<Bytes> {
    asked.filter_map(std::future::ready).next().await
}
