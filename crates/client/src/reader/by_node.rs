//! Bringing a version through the host's node.

use std::sync::Arc;

use reshard_base::{Error, Result};
use reshard_net::Connection;
use reshard_plan::{Demand, Plan};
use reshard_session::unexpected_answer;
use reshard_stager::{Guard, Spilled, check_order};
use reshard_wire::{
    HoldId,
    message::{LocalRequest, LocalResponse, Waiter},
};
use tokio::time::Instant;

use super::{
    buffer::{Buffer, Place},
    hold::Hold,
    patches::Received,
    plans::{Bound, Wanted},
    registration::Mappings,
    state::{Contents, State},
    supply::{Arrival, Request, verify},
};
use crate::{
    Store,
    keeper::Keeper,
    local::{LocalNode, NodeHold},
};

/// One conversation with the node.
pub(super) struct ByNode<'a> {
    pub store: &'a Store,
    pub node: &'a LocalNode,
    pub wanted: &'a Wanted,
    pub mappings: &'a Mappings,
    pub request: &'a Request<'a>,
    /// The hold to use in the place of a new one.
    pub under: Option<HoldId>,
}

impl ByNode<'_> {
    pub async fn arrive(&self) -> Result<(Arc<Hold>, Arrival)> {
        let (model, Request { held_as, base, is_own, .. }) = (&self.wanted.model, self.request);
        let first_base = base();
        let basis = first_base.as_ref().map(|base| base.contents.basis);
        let waiter = Waiter { view: self.wanted.demand.hash(), basis };
        let (mut asked, mut response) =
            self.node.ask_for_hold(model, held_as, (Some(waiter), *is_own), self.under).await?;
        let mut ahead = None;
        if let (LocalResponse::Patches { .. }, Some(base)) = (&response, first_base) {
            let bound =
                self.wanted.bind(self.wanted.layout(self.store, base.contents.basis.layout).await?)?;
            let received = Received::new(&bound, base, None);
            let (received, next) = self.receive(&mut asked.connection, &bound, received, response).await?;
            (ahead, response) = (Some(received), next);
        }
        let mut held = asked.into_hold(response).await?;
        let since = Instant::now();
        self.request.held.send_replace(Some(held.version.number));
        let bound = self.wanted.bind_version(self.store, &held.version).await?;
        let arrival = self.stage(&mut held, &bound, base(), ahead).await?;
        let (id, version) = (held.id, held.version.clone());
        let keeper = Keeper::Node(held.keep(self.store.session(), model));
        Ok((Arc::new(Hold { id, version, bound, keeper, since }), arrival))
    }

    /// Verifies patches for as long as they come, from this `response` on, and gives the answer that follows them.
    async fn receive(
        &self,
        connection: &mut Connection,
        bound: &Arc<Bound>,
        mut received: Received,
        mut response: LocalResponse,
    ) -> Result<(Received, LocalResponse)> {
        while let LocalResponse::Patches { extents, shapes, sum } = response {
            let patches = self.node.patches(connection, extents, &shapes, sum).await?;
            received = verify(self.store.session(), bound, received, patches).await?;
            response = self.node.next_answer(connection).await?;
        }
        Ok((received, response))
    }

    /// `ahead` are the patches that came while the version was waited for.
    async fn stage(
        &self,
        held: &mut NodeHold,
        bound: &Arc<Bound>,
        base: Option<Arc<State>>,
        ahead: Option<Received>,
    ) -> Result<Arrival> {
        let known = bound.known_demand();
        let request = LocalRequest::Stage {
            view: self.wanted.demand.hash(),
            known: known.as_ref().map(Demand::hash),
            basis: base.as_ref().map(|base| base.contents.basis),
            damaged: *bound.damaged_buffer.lock(),
            relapse: self.request.relapse,
            selector: Some(self.request.selector.clone()),
        };
        let mut response = self.node.exchange(&mut held.connection, &request).await?;
        if let LocalResponse::Patching { order, digests } = response {
            let received = Received::new(bound, base.ok_or_else(unexpected_answer)?, ahead);
            check_order(bound.own_plan(), order)?;
            let first = self.node.next_answer(&mut held.connection).await?;
            let (received, last) = self.receive(&mut held.connection, bound, received, first).await?;
            if let LocalResponse::Done = last {
                return Ok(Arrival::Patches(
                    received.into_draft(bound, Contents::new(&held.version, digests)),
                ));
            }
            response = last;
        }
        let LocalResponse::Staged {
            demand,
            order,
            buffer,
            live,
            digests,
            spilled,
            sums,
            cells,
            is_dense,
            reason,
        } = response
        else {
            return Err(unexpected_answer());
        };
        let descriptor = self.node.silence.sign(held.connection.recv_fd()).await?;
        let demand =
            demand.or(known).ok_or_else(|| Error::unavailable("the node didn't say what it staged"))?;
        let planned = bound.plan_for(&demand, || Arc::new(Plan::new(&bound.layout, &demand)))?;
        check_order(&planned.plan, order)?;
        let contents = Contents::new(&held.version, digests.clone());
        let buffer = match spilled {
            Some(seams) => Buffer::new(
                Place::Spilled(Spilled::new(descriptor, seams, demand.hash(), digests, planned.plan.clone())),
                buffer,
            ),
            None => {
                let guard =
                    Guard::new(planned.plan.clone(), demand.hash(), contents.digests.clone(), sums, cells);
                Buffer::new(Place::Shared(self.mappings.open(buffer, descriptor, &live)?, guard), buffer)
            }
        };
        Ok(Arrival::Whole { contents, planned, buffer, is_dense, reason })
    }
}
