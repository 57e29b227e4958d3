//! The conversations with this host's readers. Each lasts as long as its connection, so the kernel tells
//! the node when a reader dies, and a paused reader keeps what it has.

use std::{
    os::fd::AsFd,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use reshard_base::{
    Error, ErrorKind, Hash, Result,
    timing::{NODE_PATIENCE, PEER_PATIENCE},
};
use reshard_memory::Budget;
use reshard_net::Connection;
use reshard_plan::{Demand, Layout};
use reshard_session::{
    Claim, Lease, Renewal,
    serve::{Failure, Served, reply, working},
};
use reshard_wire::{
    HoldId, PublishId, Relapse, Selector, Tenure,
    message::{Basis, DataRequest, LocalRequest, LocalResponse, Waiter},
};
use tokio::time::Instant;

use super::{Model, Stager, steps::Step};
use crate::{
    Loan, Need, Staging,
    patches::{Handover, Target, send_patches},
};

/// How many times staging waits for more readers to open.
const MAX_SETTLES: usize = 20;

/// How long after the last reader has opened the host prepares its first buffer.
const PREPARE_AFTER: Duration = Duration::from_millis(100);

/// How long staging waits for a buffer that is on its way back: from a reader that is applying or has just
/// released it, or from pulls that were cancelled.
const WAIT_FOR_ROOM: Duration = Duration::from_secs(2);
/// How often it looks again.
const ROOM_POLL: Duration = Duration::from_millis(20);

/// A buffer that a reader may be reading. Unless the reader says that it has finished, the buffer is never
/// written again: a connection can end while a process still has the mapping.
struct Lent(Option<Loan>);

impl Drop for Lent {
    fn drop(&mut self) {
        if let Some(buffer) = self.0.as_ref().and_then(|staging| staging.slots.space.buffer()) {
            buffer.retire();
        }
    }
}

/// Has a reader unmap the buffers that the node has freed, or they would stay in memory beyond any budget. It returns
/// when the reader hangs up.
async fn tell_of_freed_buffers(connection: &mut Connection, model: &Model, budget: &Budget) -> Served {
    let mut freed = budget.freed();
    loop {
        tokio::select! {
            biased;
            () = connection.closed() => return Ok(()),
            _ = freed.changed() => {}
        }
        // A reader that is paused keeps its view in the host's demand, however long it reads nothing.
        connection.set_patience(Duration::MAX);
        reply(connection, LocalResponse::Buffers(model.stages.buffer_ids()), &[]).await?;
    }
}

/// Describes a whole staging to a reader that has the `known` demand, and sends its descriptor.
async fn lend(
    connection: &mut Connection,
    model: &Model,
    step: &Step,
    staging: &Loan,
    (known, reason): (Option<Hash>, &str),
) -> Served {
    let extents = &step.lease.resolved.manifest.extents;
    let staged = LocalResponse::Staged {
        demand: Some(staging.demand()).filter(|demand| Some(demand.hash()) != known).cloned(),
        order: staging.plan().order(),
        buffer: staging.slots.space.id(),
        live: model.stages.buffer_ids(),
        digests: extents.iter().map(|entry| entry.digest).collect(),
        spilled: staging.seams(),
        sums: staging.sums(),
        cells: staging.cell_sums(),
        is_dense: !extents.iter().any(|entry| entry.is_delta),
        reason: reason.to_owned(),
    };
    reply(connection, staged, &[]).await?;
    connection.send_fd(staging.slots.space.fd()).await.map_err(Failure::Broken)
}

/// Runs the conversation under a hold. A reader that is paused keeps its place and its hold, however long it takes none
/// of the patches that come.
async fn patiently(
    connection: &mut Connection,
    converse: impl AsyncFnOnce(&mut Connection) -> Served,
) -> Served {
    connection.set_patience(Duration::MAX);
    let served = converse(connection).await;
    connection.set_patience(PEER_PATIENCE);
    served.map_err(Failure::of_own_credential)
}

fn out_of_place() -> Failure {
    Failure::Broken(Error::invalid("a request that doesn't belong under a hold"))
}

fn unknown_view() -> Error {
    Error::unavailable("unknown view")
}

impl Stager {
    /// Keeps a view in the host's demand until the reader hangs up.
    pub async fn register(&self, connection: &mut Connection, model: &str, view: Demand) -> Served {
        let (model, hash) = (self.model(model)?, view.hash());
        let added = model.views.lock().add(view);
        self.views_changed.notify_one();
        let replied = reply(connection, LocalResponse::Done, &[]).await;
        if replied.is_ok() {
            // Of the readers that open together, the last prepares for all.
            let prepare = async {
                tokio::time::sleep(PREPARE_AFTER).await;
                if model.views.lock().is_newest(added) {
                    _ = model.stages.prepare(|| model.views.lock().demand()).await;
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                _ = tell_of_freed_buffers(connection, &model, self.budget.as_ref()) => {}
                () = prepare => {}
            }
        }
        model.views.lock().remove(hash);
        self.views_changed.notify_one();
        replied
    }

    /// Holds a version, and stages it if asked, until the reader releases it or hangs up.
    pub async fn hold(
        &self,
        connection: &mut Connection,
        model: &str,
        selector: Selector,
        waiter: Option<Waiter>,
        is_own: bool,
    ) -> Served {
        let model = self.model(model)?;
        patiently(connection, async |connection| {
            let (step, handover) = model.step_for(connection, selector, waiter, is_own).await?;
            self.converse(connection, &model, step, handover).await
        })
        .await
    }

    /// Renews a hold that a reader has already, and serves the version under it if asked, until the reader hangs up.
    pub async fn adopt(
        &self,
        connection: &mut Connection,
        model: &str,
        number: u64,
        (hold, tenure): (HoldId, Tenure),
    ) -> Served {
        let renewal = Renewal::adopt(&self.session, hold);
        renewal.set_version(model, number);
        working(connection, renewal.keep(tenure)).await?;
        reply(connection, LocalResponse::Done, &[]).await?;
        match connection.next_known_request::<DataRequest, _>(Err::<(), _>).await.map_err(Failure::Broken)? {
            None => return Ok(()),
            Some(DataRequest::Local(LocalRequest::Hold { model: named, selector, .. }))
                if named == model && selector == Selector::Number(number) => {}
            Some(_) => return Err(out_of_place()),
        }
        patiently(connection, async |connection| {
            let step = Step::of(working(connection, Lease::under(renewal, model, number)).await?);
            self.converse(connection, &*self.model(model)?, step, None).await
        })
        .await
    }

    /// Tells a reader of its hold, and passes it the claim.
    async fn grant(&self, connection: &mut Connection, lease: &Lease) -> Result<Claim, Failure> {
        let claim = self.session.claim(lease, connection.peer_shares_network());
        let mut claim = working(connection, Box::pin(claim)).await?;
        let descriptors = std::mem::take(&mut claim.descriptors);
        let version = lease.resolved.version.clone();
        reply(
            connection,
            LocalResponse::Held { hold: lease.id(), version, claim: descriptors.len() as u8 },
            &[],
        )
        .await?;
        for descriptor in descriptors {
            connection.send_fd(descriptor.as_fd()).await.map_err(Failure::Broken)?;
        }
        Ok(claim)
    }

    /// Grants a hold, and answers the requests that follow under it.
    async fn converse(
        &self,
        connection: &mut Connection,
        model: &Model,
        step: Arc<Step>,
        mut handover: Option<Handover>,
    ) -> Served {
        let claim = self.grant(connection, &step.lease).await?;
        let mut lent = Lent(None);
        while let Some(request) =
            connection.next_known_request::<DataRequest, _>(Err::<(), _>).await.map_err(Failure::Broken)?
        {
            let DataRequest::Local(request) = request else { return Err(out_of_place()) };
            match request {
                LocalRequest::Ping => {
                    // A holder only pings once it has all that it wants of the node.
                    step.stop_pulling_ahead();
                    // A refusal has the reader renew the hold too. This conversation goes on, and keeps its buffer.
                    let response = step.lease.check().map(|()| LocalResponse::Done);
                    connection.send(&response).await.map_err(Failure::Broken)?;
                }
                LocalRequest::Keep(tenure) => {
                    let keep = futures::future::try_join(step.lease.keep(tenure), claim.keep(tenure));
                    // The reader may have a way to the catalog that this node lacks.
                    let kept = connection.working(tokio::time::timeout(NODE_PATIENCE, Box::pin(keep))).await;
                    let late = |_| Err(Error::unavailable("the node doesn't reach the catalog"));
                    let response =
                        kept.map_err(Failure::Broken)?.unwrap_or_else(late).map(|_| LocalResponse::Done);
                    connection.send(&response).await.map_err(Failure::Broken)?;
                }
                LocalRequest::Release => {
                    lent.0 = None;
                    drop(step);
                    return reply(connection, LocalResponse::Done, &[]).await;
                }
                LocalRequest::Stage { view, known, basis, damaged, relapse, selector }
                    if lent.0.is_none() =>
                {
                    if let Some(space) = damaged {
                        model.stages.condemn(space);
                    }
                    let waiter = Waiter { view, basis };
                    let selector = selector.unwrap_or(Selector::Number(step.lease.resolved.version.number));
                    let Some((staging, reason)) = self
                        .stage(connection, model, (&step, &selector), waiter, relapse, handover.take())
                        .await?
                    else {
                        reply(connection, LocalResponse::Done, &[]).await?;
                        continue;
                    };
                    lend(connection, model, &step, lent.0.insert(staging), (known, reason)).await?;
                }
                _ => return Err(out_of_place()),
            }
        }
        Ok(())
    }

    /// Sends the view's patches, or else gives a staging that has the view whole, and the reason for that.
    async fn stage(
        &self,
        connection: &mut Connection,
        model: &Model,
        (step, selector): (&Step, &Selector),
        waiter: Waiter,
        relapse: Option<Relapse>,
        handover: Option<Handover>,
    ) -> Result<Option<(Loan, &'static str)>, Failure> {
        let resolved = &step.lease.resolved;
        let (number, lag) =
            (resolved.version.number, resolved.newest.saturating_sub(resolved.version.number));
        if model.lag.lock().note(number, number + lag) {
            self.views_changed.notify_one();
        }
        model.views.lock().note_asking(waiter, lag);
        model.views.lock().note_coming(waiter.view, resolved.version.publish);
        let settled = async {
            let layout = model.stages.layout(resolved.version.layout).await?;
            for _ in 0..MAX_SETTLES {
                let Some(wait) = model.views.lock().unsettled_for() else { break };
                tokio::time::sleep(wait).await;
            }
            model.stages.await_keepers(&resolved.manifest).await;
            Ok(layout)
        };
        let read = Read { model, step, selector, waiter, lag, layout: working(connection, settled).await? };
        let target = Target {
            publish: resolved.version.publish,
            layout: &read.layout,
            manifests: &[&resolved.manifest],
        };
        let staging = match self.patch(connection, &read, target, handover).await? {
            Ok(()) => {
                model.note_patched(number);
                None
            }
            Err(reason) => {
                let (is_dense, reason) = (target.is_dense(reason), relapse.map_or(reason, Relapse::reason));
                let has_read_before = waiter.basis.is_some() || relapse.is_some();
                if (has_read_before || target.has_deltas()) && model.note_whole(number, reason) {
                    self.whole_read_count.fetch_add(has_read_before.into(), Relaxed);
                }
                Some((working(connection, self.stage_whole(&read, is_dense)).await?, reason))
            }
        };
        model.note_staged(resolved, &read.layout, staging.is_some());
        let mut views = model.views.lock();
        views.note_staged(
            waiter,
            Basis { publish: resolved.version.publish, layout: resolved.version.layout },
            lag,
        );
        model.stages.give_notice(&read.layout, &resolved.manifest, views.all().cloned().collect());
        Ok(staging)
    }

    /// Sends the view's patches, or says why it must be staged whole.
    async fn patch(
        &self,
        connection: &mut Connection,
        read: &Read<'_>,
        target: Target<'_>,
        handover: Option<Handover>,
    ) -> Result<Result<(), &'static str>, Failure> {
        let Read { model, step, waiter, lag, .. } = read;
        let (resolved, publish) = (&step.lease.resolved, step.lease.resolved.version.publish);
        let views = {
            let views = model.views.lock();
            views.get(waiter.view).map(|_| views.patched_with(*waiter, *lag)).ok_or_else(unknown_view)?
        };
        let patching = model.stages.patching_for(waiter.view, waiter.basis, views, target);
        let patching = match working(connection, async { Ok(patching.await) }).await? {
            Ok(patching) => patching,
            Err(reason) => return Ok(Err(reason)),
        };
        let fill = patching.fill((step.lease.id(), read.selector), resolved);
        let fill = self.waits.time(publish, patching.view_bytes(), patching.tally(), fill);
        send_patches(connection, (&patching, waiter.view), handover, &resolved.manifest, fill).await
    }

    async fn stage_whole(&self, read: &Read<'_>, is_dense: bool) -> Result<Loan> {
        let resolved = &read.step.lease.resolved;
        let (began, publish) = (Instant::now(), resolved.version.publish);
        let staging = loop {
            let waited = began.elapsed();
            let need = if waited < WAIT_FOR_ROOM { Need::Reader } else { Need::ImpatientReader };
            let opened = async {
                let staging = read.staging(publish, is_dense, need)?;
                staging.slots.on_disk(|file| file.files().map(drop)).await.map(|()| staging)
            };
            match opened.await {
                Err(error) if error.kind == ErrorKind::Full && waited < 2 * WAIT_FOR_ROOM => {
                    // Other readers may still come for what is staged of this version, so that goes last.
                    let spared = (need == Need::Reader).then_some(publish);
                    self.models().iter().for_each(|(_, any)| any.stages.give_way(spared));
                    tokio::time::sleep(ROOM_POLL).await;
                }
                staging => break staging?,
            }
        };
        let fill = staging.fill((read.step.lease.id(), read.selector), resolved);
        self.waits.time(staging.publish(), staging.plan().bytes(), staging.tally(), fill).await?;
        Ok(staging)
    }
}

/// One reader's wish for a held version.
struct Read<'a> {
    model: &'a Model,
    step: &'a Step,
    /// What the reader's caller asked for.
    selector: &'a Selector,
    waiter: Waiter,
    /// How far the version is behind the newest.
    lag: u64,
    layout: Arc<Layout>,
}

impl Read<'_> {
    /// A staging that covers the view, begun if need be for all the readers that will take the version whole.
    fn staging(&self, publish: PublishId, is_dense: bool, need: Need) -> Result<Loan> {
        let Self { model: Model { stages, views, .. }, waiter, lag, layout, .. } = self;
        // Locked throughout, so that readers that come together agree on what is staged already.
        let mut views = views.lock();
        let (view, whole) = views.get(waiter.view).zip(views.demand()).ok_or_else(unknown_view)?;
        let of_version =
            |staging: &Staging| (staging.publish(), staging.layout()) == (publish, layout.hash());
        let serves = |staging: &Staging, view: &Demand| {
            of_version(staging) && (staging.demand().hash() == whole.hash() || staging.demand().covers(view))
        };
        let covering = |view: &Demand| stages.find(|staging| serves(staging, view));
        if let Some(staging) = covering(&view) {
            return Ok(staging);
        }
        // What readers that have closed left of this version would otherwise stay until the next one.
        stages.evict(|staging| of_version(staging) && !views.all().any(|view| serves(staging, view)));
        // A reader that opened late gets what the others haven't pulled.
        let mut rest = views.whole_with(*waiter, *lag, publish, is_dense);
        rest.retain(|other| other.hash() == view.hash() || covering(other).is_none());
        let demand = views.demand_of(&rest).expect("the view is among them");
        match stages.open_for(publish, layout, (&demand, &rest), need) {
            // The others were only guessed to want it.
            Err(error)
                if error.kind == ErrorKind::Full && need == Need::ImpatientReader && rest.len() > 1 =>
            {
                let own = [view];
                stages.open_for(publish, layout, (&Demand::of_host(&own), &own), need)
            }
            staging => staging,
        }
    }
}
