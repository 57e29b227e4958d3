//! Serving parcels and patches to the rest of the cohort.

use std::sync::{Arc, Weak};

use reshard_base::{Error, Result};
use reshard_net::Connection;
use reshard_proto::message::{Bundle, DataResponse, PatchRelay, Relay};
use reshard_session::outlet::Payload;
use reshard_session::serve::{Served, reply, working};

use super::{Model, Stager};
use crate::{Loan, Need, slots::ParcelBytes};

impl Stager {
    /// Sends a parcel with the checksum that its store gave it.
    pub async fn relay(&self, connection: &mut Connection, request: Relay) -> Served {
        let model = self.relayed(&request.model)?;
        let staging = match find(&model, &request) {
            Some(staging) => staging,
            None => working(connection, self.begin(&model, &request)).await?,
        };
        let (sum, bytes) = working(connection, staging.relay(request.name, request.extent)).await?;
        let payload = match &bytes {
            ParcelBytes::InBuffer(bytes) => Payload::Pooled(bytes),
            ParcelBytes::Read(bytes) => Payload::Heap(bytes),
        };
        self.outlet.send(connection, sum, payload).await
    }

    /// Sends the patches that have come of those that are asked for, as soon as any has.
    pub async fn relay_patches(&self, connection: &mut Connection, request: PatchRelay) -> Served {
        let PatchRelay { model, publish, basis, views, extents } = request;
        let model = self.relayed(&model)?;
        let gather = async {
            let audience = model.views.lock().audience();
            model.stages.patching_to_relay(views, audience, publish, basis).await?.relay(extents).await
        };
        let bundles = working(connection, gather).await?;
        let bytes = bundles.found.iter().map(Bundle::bytes).sum();
        reply(connection, DataResponse::Bundles(bundles), &[]).await?;
        self.outlet.count(bytes);
        Ok(())
    }

    fn relayed(&self, model: &str) -> Result<Arc<Model>> {
        let model = self.models.lock().get(model).and_then(Weak::upgrade).filter(|_| self.relay_as.is_some());
        model.ok_or_else(|| Error::unavailable("this host doesn't relay the model"))
    }

    /// Begins to stage a publish that this host's own readers haven't asked for yet.
    async fn begin(&self, model: &Model, request: &Relay) -> Result<Loan> {
        let demand = model.views.lock().demand().filter(|demand| demand.hash() == request.name.demand);
        let demand = demand.ok_or_else(|| Error::unavailable("this host has another demand now"))?;
        let layout = self.session.layout(request.layout, None).await?;
        model.stages.open(request.publish, &layout, &demand, Need::Speculative)
    }
}

fn find(model: &Model, request: &Relay) -> Option<Loan> {
    let wanted = (request.publish, request.layout, request.name.demand);
    model.stages.find(|staging| (staging.publish(), staging.layout(), staging.demand().hash()) == wanted)
}
