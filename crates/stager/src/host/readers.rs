//! The conversations with this host's readers. Each lasts as long as its connection, so the kernel tells
//! the node when a reader dies, and a paused reader keeps what it has.

use std::{sync::Arc, time::Duration};

use crate::{Need, Staging};
use reshard_base::{Error, ErrorKind, Hash, Result};
use reshard_net::Connection;
use reshard_plan::{Demand, Layout};
use reshard_proto::{
    PublishId, Selector,
    message::{DataRequest, DataResponse},
};
use reshard_session::serve::{Failure, Served, reply, working};
use tokio::time::Instant;

use super::{Model, Stager, steps::Step};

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
struct Lent(Option<Arc<Staging>>);

impl Drop for Lent {
    fn drop(&mut self) {
        self.0.as_ref().inspect(|staging| staging.buffer().retire());
    }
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
                () = connection.closed() => {}
                () = prepare => {}
            }
        }
        model.views.lock().remove(hash);
        self.views_changed.notify_one();
        replied
    }

    /// Holds a version, and stages it if asked, until the reader releases it or hangs up.
    pub async fn hold(&self, connection: &mut Connection, model: &str, selector: Selector) -> Served {
        let model = self.model(model)?;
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
                    let whole = model.views.lock().demand().map(|demand| demand.hash());
                    if let Some(staging) = lent.0.take().filter(|it| Some(it.demand().hash()) == whole) {
                        model.stages.prepare_next(&staging);
                    }
                    drop(step);
                    return reply(connection, DataResponse::Done, &[]).await;
                }
                DataRequest::Stage { view, known } if lent.0.is_none() => {
                    let staging = lent.0.insert(working(connection, self.stage(&model, &step, view)).await?);
                    let demand =
                        Some(staging.demand()).filter(|demand| Some(demand.hash()) != known).cloned();
                    let (buffer, live) = (staging.buffer(), model.stages.buffer_ids());
                    let order = staging.plan().order();
                    reply(connection, DataResponse::Staged { demand, order, buffer: buffer.id(), live }, &[])
                        .await?;
                    let descriptor = buffer.memory().fd().expect("staging buffers are shared");
                    connection.send_fd(descriptor).await.map_err(Failure::Broken)?;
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

    async fn stage(&self, model: &Model, step: &Step, view: Hash) -> Result<Arc<Staging>> {
        let resolved = &step.lease.resolved;
        if model.lag.lock().note(resolved.version.number, resolved.newest) {
            self.views_changed.notify_one();
        }
        let layout = self.session.layout(resolved.version.layout, None).await?;
        for _ in 0..MAX_SETTLES {
            let Some(wait) = model.views.lock().unsettled_for() else { break };
            tokio::time::sleep(wait).await;
        }
        let began = Instant::now();
        let staging = loop {
            match model.staging_for(view, resolved.version.publish, &layout) {
                Err(error) if error.kind == ErrorKind::Full && began.elapsed() < WAIT_FOR_ROOM => {
                    self.models().iter().for_each(|(_, any)| any.stages.give_way(resolved.version.publish));
                    tokio::time::sleep(ROOM_POLL).await;
                }
                staging => break staging?,
            }
        };
        self.waits.time(&staging, staging.fill(step.lease.id(), resolved)).await.map(|()| staging)
    }
}

impl Model {
    /// A staging that covers the view, begun if need be.
    fn staging_for(&self, view: Hash, publish: PublishId, layout: &Layout) -> Result<Arc<Staging>> {
        // Locked throughout, so that readers that come together agree on what is staged already.
        let mut views = self.views.lock();
        let (view, whole) =
            views.get(view).zip(views.demand()).ok_or_else(|| Error::unavailable("unknown view"))?;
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
        let rest = || {
            let uncovered =
                views.all().filter(|other| other.hash() == view.hash() || covering(other).is_none());
            Demand::union(uncovered)
        };
        let demand = if self.stages.find(of_version).is_some() { rest() } else { whole.clone() };
        self.stages.open(publish, layout, &demand, Need::Reader)
    }
}
