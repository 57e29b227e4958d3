//! Serving parcels to the rest of the cohort.

use std::{
    pin::pin,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use reshard_base::{Error, Result};
use reshard_client::engine::{Need, Staging};
use reshard_net::Connection;
use reshard_plan::delta;
use reshard_proto::{
    PublishId,
    message::{Relay, delta_limit},
};
use tokio::time::timeout;

use super::{Model, Stager};
use crate::data::{Served, lend_parcel, send_parcel, working};

/// How many parcels are on their way out at a time. This host's own requests and acknowledgements wait in
/// the same queue, so with more of them it would fall behind as a receiver.
pub(super) const SENDS_AT_ONCE: usize = 8;
/// How long a slow or paused asker can keep one of those turns.
const TURN_LASTS: Duration = Duration::from_secs(1);

impl Stager {
    /// Sends a parcel with the checksum that its store gave it, as a delta if the asker has a base.
    pub async fn relay(&self, connection: &mut Connection, request: Relay) -> Served {
        let model = self
            .models
            .lock()
            .get(&request.model)
            .and_then(Weak::upgrade)
            .filter(|_| self.relay_as.is_some());
        let model = model.ok_or_else(|| Error::unavailable("this host doesn't relay the model"))?;
        let staging = match find(&model, &request, request.publish) {
            Some(staging) => staging,
            None => working(connection, self.begin(&model, &request)).await?,
        };
        let parcel = working(connection, staging.relay(request.name, request.extent.clone())).await?;
        // Loopback has no queue to keep short.
        let queued = !connection.is_loopback();
        let turn =
            working(connection, async { Ok(if queued { self.sends.acquire().await.ok() } else { None }) })
                .await?;
        let mut encoded = Vec::new();
        let delta = match (request.base, parcel.delta) {
            (None, _) => None,
            (Some(wanted), Some((base, delta))) if wanted == base => Some(delta),
            // This host got the parcel in full or from a relay, or the asker has skipped a version.
            (Some(wanted), _) => find(&model, &request, wanted).and_then(|base| {
                let (_, old) = base.parcel(request.name.index)?;
                delta::encode(old.bytes, parcel.bytes, delta_limit(old.bytes.len()), &mut encoded)
                    .then_some(&encoded[..])
            }),
        };
        let mut send = pin!(async {
            let sent = match delta {
                Some(delta) => send_parcel(connection, parcel.sum, delta, true).await?,
                None => lend_parcel(connection, parcel.sum, parcel.bytes).await?,
            };
            self.relay_sent_bytes.fetch_add(sent, Relaxed);
            if queued {
                _ = timeout(TURN_LASTS, connection.drained()).await;
            }
            Ok(())
        });
        let sent = timeout(TURN_LASTS, &mut send).await;
        drop(turn);
        if let Ok(sent) = sent { sent } else { send.await }
    }

    /// Begins to stage a publish that this host's own readers haven't asked for yet.
    async fn begin(&self, model: &Model, request: &Relay) -> Result<Arc<Staging>> {
        let demand = model.views.lock().demand().filter(|demand| demand.hash() == request.name.demand);
        let demand = demand.ok_or_else(|| Error::unavailable("this host has another demand now"))?;
        let layout = self.engine.layout(request.layout, None).await?;
        model.stages.open(request.publish, &layout, &demand, Need::Speculative)
    }
}

fn find(model: &Model, request: &Relay, publish: PublishId) -> Option<Arc<Staging>> {
    let wanted = (publish, request.layout, request.name.demand);
    model.stages.find(|staging| (staging.publish(), staging.layout(), staging.demand().hash()) == wanted)
}
