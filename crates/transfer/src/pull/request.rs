//! One request to one source.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use reshard_base::{Context, Error, Result, timing::FAR_PATIENCE};
use reshard_net::Address;
use reshard_session::Effort;
use reshard_wire::{
    Located,
    message::{Head, Order, Tier},
};
use tokio::{sync::mpsc, time::Instant};

use super::{
    transfer::{Sink, Transfer},
    witness,
};
use crate::{
    fetch::{Answer, Answers, Asker, Source},
    schedule::{Ending, RequestId},
};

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
    /// The store at another site for which it is left if it falls silent.
    pub rival: Option<String>,
    pub parcels: Vec<(u32, Arc<Located>)>,
    /// How often the whole route of one of them has failed.
    pub round: u32,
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
            request: Request { transfer, tier, address, parcels: asked, is_optional, .. },
            parcels,
            bytes,
            ending,
            ..
        } = self;
        tracing::trace!(
            sequence = transfer.goal.publish.sequence,
            uncut = transfer.tally.is_none(),
            ?tier,
            is_optional,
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
        let Transfer { session, goal, tally, .. } = &*self.transfer;
        tally.iter().for_each(|tally| tally.asked(&self.address));
        let Some(mut answers) = self.ask().await? else { return Ok(Ending::Quiet) };
        let (mut lacks_some, mut ending) = (false, Ending::Answered);
        let far_round_trip = answers.is_far.then(|| answers.call.round_trip().least);
        for _ in 0..self.parcels.len() {
            let ((parcel, extent), head) = match answers.next().await? {
                Answer::Parcel(order, head) => (&self.parcels[order], head),
                Answer::Declined => {
                    ending = Ending::Declined;
                    break;
                }
                Answer::Quiet => {
                    answers.call.cancel();
                    return Ok(Ending::Quiet);
                }
            };
            if matches!(head, Head::Lacking) {
                session.note_failure(
                    Effort::Pull(goal.publish),
                    &Error::not_found(format!("{} can't give extent {}", self.address, extent.index)),
                );
                if is_witness.load(Relaxed)
                    && span.began.elapsed() >= FAR_PATIENCE
                    && Box::pin(witness::reaches_a_store(session, extent)).await
                {
                    answers.call.cancel();
                    return Ok(Ending::CutOff);
                }
                lacks_some = true;
                continue;
            }
            let plain_bytes = self.sink.receive(*parcel, extent, head, &mut answers.call).await?;
            let (bytes, has_crossed_link) = (answers.count(plain_bytes), !answers.call.is_local());
            (span.parcels, span.bytes) = (span.parcels + 1, span.bytes + bytes);
            self.report(Arrival {
                request: self.id,
                parcel: *parcel,
                bytes,
                has_crossed_link,
                far_round_trip,
            });
        }
        answers.call.finish();
        tally.iter().filter(|_| !lacks_some).for_each(|tally| tally.answered(&self.address));
        Ok(ending)
    }

    async fn ask(&self) -> Result<Option<Answers<'_>>> {
        let Self { tier, is_optional, round, .. } = *self;
        let Transfer { session, goal, .. } = &*self.transfer;
        let order = |(parcel, extent): &(u32, Arc<Located>)| Order {
            extent: extent.clone(),
            form: self.sink.form(*parcel, extent.digest, tier),
        };
        let source = Source { tier, address: &self.address, socket: None, is_optional };
        let asker = Asker { session, goal, source, rival: self.rival.as_deref(), round };
        let answers = asker.ask(self.parcels.iter().map(order).collect()).await?;
        if answers.as_ref().is_some_and(|answers| answers.is_far) {
            // The next version may name another holder first.
            let holders = self.parcels.iter().flat_map(|(_, extent)| &*extent.sources);
            holders.for_each(|holder| session.prepare_call(&Address::Tcp(holder.address.clone())));
        }
        Ok(answers)
    }

    fn report(&self, arrival: Arrival) {
        let Transfer { session, tally, weights, .. } = &*self.transfer;
        if let Some(tally) = tally {
            let weight = u64::from(weights[arrival.parcel as usize]);
            // What this host cuts for itself has come from a store.
            let is_store = self.tier == Tier::Store || !arrival.has_crossed_link;
            tally.received(&self.address, is_store, arrival.bytes, weight);
            session.counters.staged_bytes.fetch_add(weight, Relaxed);
        }
        _ = self.arrivals.send(arrival);
    }
}
