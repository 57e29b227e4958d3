//! Serving other hosts: as the keeper or the owner of an extent, or as a twin's relay.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use reshard_base::{Error, Result, timing::OWNER_WAITS_FOR_READERS};
use reshard_net::Connection;
use reshard_session::serve::{Served, working};
use reshard_source::Parcel;
use reshard_wire::message::{Ask, Form, Goal, Notice, Order, ParcelName, Tier};
use tokio::time::Instant;

use super::{Model, Stager};
use crate::{Loan, depot::Intake};

/// How often an owner looks whether its own readers want the version that it is asked for.
const READERS_POLL: Duration = Duration::from_millis(5);

impl Stager {
    /// Sends the parcels that a host asks for.
    pub async fn answer(&self, connection: &mut Connection, ask: Ask) -> Served {
        let Ask { tier, goal, orders, is_optional, takes_coded, .. } = ask;
        if !is_optional {
            self.keep_room.traffic.note();
        }
        let share = self.workshop.share(connection, &goal);
        if tier == Tier::Keeper {
            let keep = self.keeps.lock().get(&goal.model).cloned();
            let keep = keep.ok_or_else(|| Error::unavailable("this host doesn't keep the model"))?;
            let layout = working(connection, self.session.layout(goal.layout, None)).await?;
            return self
                .outlet
                .answer(connection, orders, takes_coded, |order| {
                    keep.parcel(&share, (&goal, &layout), order, is_optional)
                })
                .await;
        }
        let model =
            self.models.lock().get(&goal.model).and_then(Weak::upgrade).filter(|_| self.relay_as.is_some());
        let model = model.ok_or_else(|| Error::unavailable("this host doesn't relay the model"))?;
        if tier == Tier::Relay {
            return self
                .outlet
                .answer(connection, orders, takes_coded, |order| model.relay(&goal, order))
                .await;
        }
        let intake = working(connection, model.intake(&goal)).await?;
        let is_for_own_host = connection.is_local();
        self.outlet
            .answer(connection, orders, takes_coded, |order| intake.parcel(&share, order, is_for_own_host))
            .await
    }

    /// Notes the stencils that a host will ask for.
    pub fn expect(&self, notice: Notice) {
        self.workshop.expect(notice);
    }
}

impl Model {
    /// Only a host that makes the same kind of transfer serves any of it. Otherwise one reader could make a fleet pull.
    async fn own_readers_want(&self, goal: &Goal, more_patience: Duration) -> Result<()> {
        let (began, patience) = (Instant::now(), OWNER_WAITS_FOR_READERS + more_patience);
        while !self.stages.is_pulling(goal) {
            if self.stages.patchings.has(goal.publish) || began.elapsed() >= patience {
                return Err(Error::unavailable("no reader of this host wants that transfer"));
            }
            tokio::time::sleep(READERS_POLL).await;
        }
        Ok(())
    }

    async fn intake(&self, goal: &Goal) -> Result<Arc<Intake>> {
        let depot = &self.stages.peers.as_ref().expect("the host relays").depot;
        if let Some(intake) = depot.find(goal) {
            return Ok(intake);
        }
        self.own_readers_want(goal, self.stages.session.way_to_leader()).await?;
        Ok(depot.open(goal, &self.stages.session.layout(goal.layout, None).await?))
    }

    /// A parcel with the checksum that it was given when it was cut.
    async fn relay(&self, goal: &Goal, Order { extent, form }: Order) -> Result<Parcel> {
        match form {
            Form::Packed(name, _) => {
                Box::pin(async { self.staging_to_relay(goal, name).await?.relay(name, extent).await }).await
            }
            Form::Patches(name, _) => {
                let patching = match self.stages.patchings.with_key(goal, name.demand) {
                    Some(patching) => patching,
                    None => {
                        let views = self.views.lock().all().cloned().collect();
                        Box::pin(self.stages.patching_to_relay(goal, name.demand, views)).await?
                    }
                };
                patching.relay(name, extent).await
            }
            Form::Uncut | Form::Deltas | Form::Fingerprints(..) => {
                Err(Error::invalid("a relay gives nothing uncut, and no fingerprints"))
            }
        }
    }

    async fn staging_to_relay(&self, goal: &Goal, name: ParcelName) -> Result<Loan> {
        // A refusal sends the asker to a keeper, so nothing crosses twice and a far leader's news isn't worth waiting for.
        let has_keepers = self.stages.peers.as_ref().is_some_and(|peers| peers.keep.table().serve(true));
        let more_patience = if has_keepers { Duration::ZERO } else { self.stages.session.way_to_leader() };
        self.own_readers_want(goal, more_patience).await?;
        let wanted = (goal.publish, goal.layout, name.demand);
        self.stages
            .find(|staging| (staging.publish(), staging.layout(), staging.demand().hash()) == wanted)
            .ok_or_else(|| Error::unavailable("this host has another demand now"))
    }
}
