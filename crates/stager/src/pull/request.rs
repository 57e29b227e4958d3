//! One request to one source.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use reshard_base::{Context, Error, Result, timing::FAR_PATIENCE};
use reshard_net::{Address, Lane};
use reshard_session::{Effort, expect};
use reshard_transfer::pull::{Ending, RequestId};
use reshard_wire::{
    Located,
    message::{Ask, Head, Order, PeerRequest, PeerResponse, Request as _, Tier},
};
use tokio::{sync::mpsc, time::Instant};

use super::{Sink, Transfer};
use crate::{quiet::UnlessQuiet, witness};

/// A parcel that is in the sink.
pub(super) struct Arrival {
    pub request: RequestId,
    pub parcel: u32,
    pub bytes: u64,
    pub has_crossed_link: bool,
    /// The round trip of the idle link, if it has come from another site.
    pub far_round_trip: Option<Duration>,
}

pub(super) struct Request<S> {
    pub id: RequestId,
    pub transfer: Arc<Transfer>,
    pub sink: Arc<S>,
    pub tier: Tier,
    pub is_optional: bool,
    pub address: String,
    /// Whether the source is at another site.
    pub is_far: bool,
    /// The store there for which it is left if it falls silent.
    pub rival: Option<String>,
    pub parcels: Vec<(u32, Arc<Located>)>,
    pub patience: Duration,
    pub arrivals: mpsc::UnboundedSender<Arrival>,
}

/// Logs how a request went once it has ended, however it does.
struct Span<'a, S> {
    request: &'a Request<S>,
    began: Instant,
    parcels: usize,
    bytes: u64,
    ending: String,
}

impl<S> Drop for Span<'_, S> {
    fn drop(&mut self) {
        let Self {
            request: Request { transfer, tier, address, parcels: asked, .. },
            parcels,
            bytes,
            ending,
            ..
        } = self;
        tracing::trace!(
            sequence = transfer.goal.publish.sequence,
            uncut = transfer.tally.is_none(),
            ?tier,
            address,
            extent = asked[0].1.index,
            asked = asked.len(),
            parcels,
            bytes,
            ms = self.began.elapsed().as_millis(),
            ending,
        );
    }
}

impl<S: Sink> Request<S> {
    /// Succeeds once the source has answered every order, also if it lacks some, or has declined.
    pub async fn run(self) -> Result<Ending> {
        let mut span =
            Span { request: &self, began: Instant::now(), parcels: 0, bytes: 0, ending: "cancelled".into() };
        let (session, extent) = (&self.transfer.session, &self.parcels[0].1);
        let must_cross = session.place().is_some_and(|place| extent.is_far_from(place));
        let is_witness = AtomicBool::new(self.tier == Tier::Keeper && must_cross);
        let watch = async {
            Box::pin(witness::until_link_fails(session, extent)).await;
            is_witness.store(false, Relaxed);
            std::future::pending().await
        };
        let result = tokio::select! {
            biased;
            result = self.exchange(&mut span, &is_witness) => result,
            never = watch, if is_witness.load(Relaxed) => never,
        };
        span.ending = result
            .as_ref()
            .map_or_else(|error| error.message.clone(), |ending| format!("{ending:?}").to_lowercase());
        result.context(|| format!("pulling parcel {} from {}", self.parcels[0].0, self.address))
    }

    /// This host `is_witness` if the source is a keeper that must fetch from another site, which this host has reached so far.
    async fn exchange(&self, span: &mut Span<'_, S>, is_witness: &AtomicBool) -> Result<Ending> {
        let Transfer { session, goal, tally, weights, .. } = &*self.transfer;
        tally.iter().for_each(|tally| tally.asked(&self.address));
        let unless_quiet = UnlessQuiet { session, rival: self.rival.as_deref() };
        let connect = session.connect_for(&goal.model, &self.address, self.patience);
        let Some(mut connection) = unless_quiet.sign(connect).await? else { return Ok(Ending::Quiet) };
        let order = |(parcel, extent): &(u32, Arc<Located>)| Order {
            extent: extent.clone(),
            form: self.sink.form(*parcel, extent.digest, self.tier),
        };
        let crossing = self.is_far.then(|| session.crossing(&connection));
        if self.is_far {
            // The next version may name another holder first.
            let holders = self.parcels.iter().flat_map(|(_, extent)| &extent.sources);
            holders.for_each(|holder| session.keep_spares(&Address::Tcp(holder.address.clone()), Lane::Data));
        }
        let far_round_trip = self.is_far.then(|| connection.round_trip().least);
        let ask = Ask {
            tier: self.tier,
            is_optional: self.is_optional,
            goal: goal.clone(),
            orders: self.parcels.iter().map(order).collect(),
            crossing,
        };
        connection.send(&PeerRequest::Ask(ask).envelope()).await?;
        let (mut unanswered, mut lacks_some) = (Vec::from_iter(self.parcels.iter().map(Some)), false);
        let (has_crossed_link, mut ending) = (!connection.is_local(), Ending::Answered);
        for _ in 0..self.parcels.len() {
            let Some(response) = unless_quiet.response(&mut connection).await? else {
                return Ok(Ending::Quiet);
            };
            if self.is_optional && matches!(response, PeerResponse::Declined) {
                ending = Ending::Declined;
                break;
            }
            let (order, head, is_coded) =
                expect!(response, PeerResponse::Parcel { order, head, is_coded } => (order, head, is_coded))?;
            let asked = unanswered.get_mut(order as usize).and_then(Option::take);
            let (parcel, extent) =
                asked.ok_or_else(|| Error::unavailable("a parcel came that wasn't asked for"))?;
            if matches!(head, Head::Lacking) {
                session.note_failure(
                    Effort::Pull(goal.publish),
                    &Error::not_found(format!("{} can't give extent {}", self.address, extent.index)),
                );
                if is_witness.load(Relaxed)
                    && span.began.elapsed() >= FAR_PATIENCE
                    && Box::pin(witness::reaches_a_store(session, extent)).await
                {
                    return Ok(Ending::CutOff);
                }
                lacks_some = true;
                continue;
            }
            let before = connection.frame_bytes().received;
            is_coded.then(|| connection.expect_coded());
            let mut bytes = self.sink.receive(*parcel, extent, head, &mut connection).await?;
            if is_coded {
                session.environment.note_coded(bytes);
                bytes = connection.frame_bytes().received - before;
            }
            self.is_far.then(|| session.counters.crossed.lock().add(goal.publish, bytes));
            (span.parcels, span.bytes) = (span.parcels + 1, span.bytes + bytes);
            if let Some(tally) = tally {
                let weight = u64::from(weights[*parcel as usize]);
                // What this host cuts for itself has come from a store.
                tally.received(&self.address, self.tier == Tier::Store || !has_crossed_link, bytes, weight);
                session.counters.staged_bytes.fetch_add(weight, Relaxed);
            }
            _ = self.arrivals.send(Arrival {
                request: self.id,
                parcel: *parcel,
                bytes,
                has_crossed_link,
                far_round_trip,
            });
        }
        connection.recycle();
        tally.iter().filter(|_| !lacks_some).for_each(|tally| tally.answered(&self.address));
        Ok(ending)
    }
}
