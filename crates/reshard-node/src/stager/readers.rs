//! The conversations with this host's readers. Each lasts as long as its connection, so the kernel tells
//! the node when a reader dies, and a paused reader keeps what it has.

use std::{sync::Arc, time::Duration};

use reshard_base::{Error, Hash, Result};
use reshard_client::engine::{Need, Staging};
use reshard_net::Connection;
use reshard_plan::Demand;
use reshard_proto::{
    Selector,
    message::{DataRequest, DataResponse},
};

use super::{Model, Stager, steps::Step};
use crate::data::{Failure, Served, reply, working};

/// How many times staging waits for more readers to open.
const MAX_SETTLES: usize = 20;

/// How long after the last reader has opened the host prepares its buffers.
const PREPARE_AFTER: Duration = Duration::from_millis(100);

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
                DataRequest::Ping => reply(connection, DataResponse::Done, &[]).await?,
                DataRequest::Release => {
                    lent.0 = None;
                    drop(step);
                    return reply(connection, DataResponse::Done, &[]).await;
                }
                DataRequest::Stage { view, known } if lent.0.is_none() => {
                    let staging = lent.0.insert(working(connection, self.stage(&model, &step, view)).await?);
                    let demand =
                        Some(staging.demand()).filter(|demand| Some(demand.hash()) != known).cloned();
                    let (buffer, live) = (staging.buffer(), model.stages.buffer_ids());
                    reply(connection, DataResponse::Staged { demand, buffer: buffer.id(), live }, &[])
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
        let layout = self.engine.layout(resolved.version.layout, None).await?;
        for _ in 0..MAX_SETTLES {
            let Some(wait) = model.views.lock().unsettled_for() else { break };
            tokio::time::sleep(wait).await;
        }
        let staging = {
            // Locked throughout, so that readers that come together agree on what is staged already.
            let mut views = model.views.lock();
            let (view, whole) =
                views.get(view).zip(views.demand()).ok_or_else(|| Error::unavailable("unknown view"))?;
            let mut begun = model.stages.all();
            begun.retain(|staging| staging.publish() == resolved.version.publish);
            let covering = |view: &Demand| {
                begun
                    .iter()
                    .find(|staging| staging.demand().hash() == whole.hash() || staging.demand().covers(view))
            };
            match covering(&view) {
                Some(staging) => staging.clone(),
                None => {
                    // A reader that opened late gets what the others haven't pulled.
                    let rest = || Demand::union(views.all().filter(|view| covering(view).is_none()));
                    let demand = if begun.is_empty() { whole.clone() } else { rest() };
                    model.stages.open(resolved.version.publish, &layout, &demand, Need::Reader)?
                }
            }
        };
        self.waits.time(&staging, staging.fill(step.lease.id(), resolved)).await.map(|()| staging)
    }
}
