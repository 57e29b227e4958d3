//! Serving parcels to the rest of the cohort.

use std::sync::{Arc, Weak};

use crate::{Need, Staging};
use reshard_base::{Error, Result};
use reshard_net::Connection;
use reshard_plan::delta;
use reshard_proto::{
    PublishId,
    message::{Relay, delta_limit},
};
use reshard_session::outlet::Payload;
use reshard_session::serve::{Served, working};

use super::{Model, Stager};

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
        let mut encoded = Vec::new();
        let delta = match (request.base, parcel.delta) {
            (None, _) => None,
            (Some(wanted), Some((base, delta))) if wanted == base => Some(delta),
            // This host got the parcel in full or from a relay, or the asker has skipped a version.
            (Some(wanted), _) => find(&model, &request, wanted).and_then(|base| {
                let old = base.parcel(request.name.index)?;
                delta::encode(old.bytes, parcel.bytes, delta_limit(old.bytes.len()), &mut encoded)
                    .then_some(&encoded[..])
            }),
        };
        self.outlet
            .send(connection, parcel.sum, delta.map_or(Payload::Pooled(parcel.bytes), Payload::Delta))
            .await
    }

    /// Begins to stage a publish that this host's own readers haven't asked for yet.
    async fn begin(&self, model: &Model, request: &Relay) -> Result<Arc<Staging>> {
        let demand = model.views.lock().demand().filter(|demand| demand.hash() == request.name.demand);
        let demand = demand.ok_or_else(|| Error::unavailable("this host has another demand now"))?;
        let layout = self.session.layout(request.layout, None).await?;
        model.stages.open(request.publish, &layout, &demand, Need::Speculative)
    }
}

fn find(model: &Model, request: &Relay, publish: PublishId) -> Option<Arc<Staging>> {
    let wanted = (publish, request.layout, request.name.demand);
    model.stages.find(|staging| (staging.publish(), staging.layout(), staging.demand().hash()) == wanted)
}
