//! The conversations with this host's readers. Each lasts as long as its connection, so the kernel tells
//! the node when a reader dies, and a paused reader keeps what it has.

use std::{sync::Arc, time::Duration};

use reshard_base::{Error, ErrorKind, Hash, Result};
use reshard_memory::Budget;
use reshard_net::Connection;
use reshard_plan::{Demand, Layout};
use reshard_proto::{
    PublishId, Selector,
    message::{Basis, DataRequest, DataResponse},
};
use reshard_session::serve::{Failure, Served, reply, working};
use tokio::time::Instant;

use super::{Model, Stager, steps::Step};
use crate::{Audience, Loan, Need, Staging, patches::send_patches};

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
        reply(connection, DataResponse::Buffers(model.stages.buffer_ids()), &[]).await?;
    }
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
        let replied = reply(connection, DataResponse::Done, &[]).await;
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
        basis: Option<Basis>,
    ) -> Served {
        let model = self.model(model)?;
        model.views.lock().note_basis(basis);
        let step = working(connection, model.step(selector)).await?;
        let held = DataResponse::Held { hold: step.lease.id(), version: step.lease.resolved.version.clone() };
        reply(connection, held, &[]).await?;
        let mut lent = Lent(None);
        while let Some(request) = connection.next_request().await.map_err(Failure::Broken)? {
            match request {
                DataRequest::Ping => {
                    // A holder only pings once it has all that it wants of the node.
                    step.stop_pulling_ahead();
                    // A refusal has the reader renew the hold too. This conversation goes on, and keeps its buffer.
                    let response = step.lease.check().map(|()| DataResponse::Done);
                    connection.send(&response).await.map_err(Failure::Broken)?;
                }
                DataRequest::Release => {
                    lent.0 = None;
                    drop(step);
                    return reply(connection, DataResponse::Done, &[]).await;
                }
                DataRequest::Stage { view, known, basis, damaged } if lent.0.is_none() => {
                    if let Some(file) = damaged {
                        model.stages.condemn(file);
                    }
                    let Some(staging) = self.stage(connection, &model, &step, view, basis).await? else {
                        reply(connection, DataResponse::Done, &[]).await?;
                        continue;
                    };
                    let staging = lent.0.insert(staging);
                    let digests =
                        step.lease.resolved.manifest.extents.iter().map(|entry| entry.digest).collect();
                    let demand =
                        Some(staging.demand()).filter(|demand| Some(demand.hash()) != known).cloned();
                    let buffer = staging.slots.space.id();
                    let (live, spilled) = (model.stages.buffer_ids(), staging.spilled_sums());
                    let order = staging.plan().order();
                    let is_dense = !step.lease.resolved.manifest.extents.iter().any(|entry| entry.is_delta);
                    reply(
                        connection,
                        DataResponse::Staged { demand, order, buffer, live, digests, spilled, is_dense },
                        &[],
                    )
                    .await?;
                    connection.send_fd(staging.slots.space.fd()).await.map_err(Failure::Broken)?;
                }
                _ => {
                    return Err(Failure::Broken(Error::invalid(
                        "a request that doesn't belong under a hold",
                    )));
                }
            }
        }
        Ok(())
    }

    /// Sends the view's patches, or else gives a staging that has the view whole.
    async fn stage(
        &self,
        connection: &mut Connection,
        model: &Model,
        step: &Step,
        view: Hash,
        basis: Option<Basis>,
    ) -> Result<Option<Loan>, Failure> {
        let resolved = &step.lease.resolved;
        if model.lag.lock().note(resolved.version.number, resolved.newest) {
            self.views_changed.notify_one();
        }
        let settled = async {
            let layout = self.session.layout(resolved.version.layout, None).await?;
            for _ in 0..MAX_SETTLES {
                let Some(wait) = model.views.lock().unsettled_for() else { break };
                tokio::time::sleep(wait).await;
            }
            Ok(layout)
        };
        let layout = working(connection, settled).await?;
        let Err(reason) = self.patch(connection, model, step, view, basis, &layout).await? else {
            model.note_patched(resolved.version.number);
            return Ok(None);
        };
        let has_deltas = resolved.manifest.extents.iter().any(|entry| entry.is_delta);
        if basis.is_some() || has_deltas {
            model.note_whole(resolved.version.number, reason);
        }
        // A reader that has just started mustn't make the host pull what its neighbours get as patches.
        let others_patch =
            basis.is_none() && has_deltas || model.stages.is_patching(resolved.version.publish);
        working(connection, self.stage_whole(model, step, view, &layout, others_patch)).await.map(Some)
    }

    /// Sends the view's patches, or says why it must be staged whole.
    async fn patch(
        &self,
        connection: &mut Connection,
        model: &Model,
        step: &Step,
        view: Hash,
        basis: Option<Basis>,
        layout: &Arc<Layout>,
    ) -> Result<Result<(), &'static str>, Failure> {
        let (resolved, publish) = (&step.lease.resolved, step.lease.resolved.version.publish);
        let audience = {
            let mut views = model.views.lock();
            let audience = views.get(view).and(views.audience()).ok_or_else(unknown_view)?;
            views.note_staging(view, basis.is_some());
            Audience { basis, ..audience }
        };
        let patching = model.stages.patching_for(Some(view), &audience, publish, layout, &resolved.manifest);
        let patching = match working(connection, async { Ok(patching.await) }).await? {
            Ok(patching) => patching,
            Err(reason) => return Ok(Err(reason)),
        };
        let fill = patching.fill(step.lease.id(), resolved);
        let fill = self.waits.time(publish, patching.view_bytes(), patching.tally(), fill);
        send_patches(connection, &patching, view, &resolved.manifest, fill).await
    }

    async fn stage_whole(
        &self,
        model: &Model,
        step: &Step,
        view: Hash,
        layout: &Layout,
        others_patch: bool,
    ) -> Result<Loan> {
        let resolved = &step.lease.resolved;
        let began = Instant::now();
        let staging = loop {
            let need = if began.elapsed() < WAIT_FOR_ROOM { Need::Reader } else { Need::ImpatientReader };
            match model.staging_for(view, resolved.version.publish, layout, others_patch, need) {
                Err(error) if error.kind == ErrorKind::Full && need == Need::Reader => {
                    self.models().iter().for_each(|(_, any)| any.stages.give_way(resolved.version.publish));
                    tokio::time::sleep(ROOM_POLL).await;
                }
                staging => break staging?,
            }
        };
        let fill = staging.fill(step.lease.id(), resolved);
        self.waits.time(staging.publish(), staging.plan().bytes(), staging.tally(), fill).await?;
        Ok(staging)
    }
}

impl Model {
    /// A staging that covers the view, begun if need be. If `others_patch`, it leaves out the views that can be patched.
    fn staging_for(
        &self,
        view: Hash,
        publish: PublishId,
        layout: &Layout,
        others_patch: bool,
        need: Need,
    ) -> Result<Loan> {
        // Locked throughout, so that readers that come together agree on what is staged already.
        let mut views = self.views.lock();
        let (view, whole) = views.get(view).zip(views.demand()).ok_or_else(unknown_view)?;
        let of_version =
            |staging: &Staging| (staging.publish(), staging.layout()) == (publish, layout.hash());
        let serves = |staging: &Staging, view: &Demand| {
            of_version(staging) && (staging.demand().hash() == whole.hash() || staging.demand().covers(view))
        };
        let covering = |view: &Demand| self.stages.find(|staging| serves(staging, view));
        if let Some(staging) = covering(&view) {
            return Ok(staging);
        }
        // What readers that have closed left of this version would otherwise stay until the next one.
        self.stages.evict(|staging| of_version(staging) && !views.all().any(|view| serves(staging, view)));
        // A reader that opened late gets what the others haven't pulled.
        let is_served = |other: &Demand| covering(other).is_some() || others_patch && views.has_basis(other);
        let rest: Vec<_> =
            views.all().filter(|other| other.hash() == view.hash() || !is_served(other)).collect();
        let is_first = self.stages.find(of_version).is_none() && rest.len() == views.all().count();
        let demand = if is_first { whole.clone() } else { Demand::union(rest) };
        self.stages.open(publish, layout, &demand, need)
    }
}
