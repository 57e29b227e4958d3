//! Telling a node that is paused from one that is busy. See `journal/paused-node.md`.
//!
//! Doing without the node costs the relay, so a call has much patience with one that lives. But when a call has heard nothing
//! for a moment, it asks a short question beside it. A node that doesn't answer that either is silent.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::{
    Error, Result,
    timing::{NODE_ANSWERS_WITHIN, NODE_PATIENCE, NODE_QUIET_AFTER},
};
use reshard_net::{Address, Connection};
use reshard_session::Session;
use reshard_wire::message::{PeerRequest, Request};
use serde::de::DeserializeOwned;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

/// What all of a client's calls know of its node's silence.
pub(crate) struct Silence {
    session: Arc<Session>,
    address: Address,
    /// Set while the node is known to answer nothing, so that calls go round it at once.
    lasts: Arc<AtomicBool>,
    /// One call that finds it ends the waits of all.
    found: Notify,
    /// The last task that was started to find its end.
    probe: Mutex<Option<AbortOnDropHandle<()>>>,
}

/// A wait for the node. If it is dropped unfinished, the caller's timeout has come before the node's.
struct Wait<'a>(Option<&'a Silence>);

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.0.inspect(|silence| silence.probe());
    }
}

fn silent() -> Error {
    Error::unavailable("it has fallen silent")
}

/// Whether a question fails slowly. A node that fails at once costs nothing to try again.
async fn stays_unanswered(session: &Session, address: &Address, patience: Duration) -> bool {
    let began = Instant::now();
    session.ask(address, &PeerRequest::Stats, patience).await.is_err() && began.elapsed() >= patience
}

impl Silence {
    pub fn new(session: Arc<Session>, address: Address) -> Self {
        Self { session, address, lasts: Arc::default(), found: Notify::new(), probe: Mutex::default() }
    }

    pub fn lasts(&self) -> bool {
        self.lasts.load(Relaxed)
    }

    pub fn check(&self) -> Result<()> {
        if self.lasts() { Err(silent()) } else { Ok(()) }
    }

    /// Sends a request, and gives the node's first answer.
    pub async fn exchange<R: Request>(
        &self,
        connection: &mut Connection,
        request: &R,
    ) -> Result<R::Response> {
        self.sign(connection.send(&request.envelope())).await?;
        self.answer(connection).await
    }

    /// The node's next answer. Each keepalive is a sign of life.
    pub async fn answer<T: DeserializeOwned>(&self, connection: &mut Connection) -> Result<T> {
        loop {
            if let Some(answer) = self.sign(connection.recv_or_keepalive()).await? {
                return answer;
            }
        }
    }

    /// Awaits one sign of life, unless the node turns out to be silent.
    pub async fn sign<T>(&self, sign: impl Future<Output = Result<T>>) -> Result<T> {
        let find = async {
            loop {
                sleep(NODE_QUIET_AFTER).await;
                if Box::pin(stays_unanswered(&self.session, &self.address, NODE_ANSWERS_WITHIN)).await {
                    return self.note();
                }
            }
        };
        self.patiently(async {
            tokio::select! {
                biased;
                outcome = sign => outcome,
                () = self.found.notified() => Err(silent()),
                () = find => Err(silent()),
            }
        })
        .await
    }

    /// Awaits it for as long as its connection allows.
    pub async fn patiently<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let (began, mut wait) = (Instant::now(), Wait(Some(self)));
        let outcome = work.await;
        wait.0 = None;
        if outcome.is_err() && began.elapsed() >= NODE_PATIENCE {
            self.note();
        }
        outcome
    }

    fn note(&self) {
        self.lasts.store(true, Relaxed);
        self.found.notify_waiters();
        self.probe();
    }

    /// Asks the node in the background until it answers or fails at once, and keeps `lasts` true to that. So calls
    /// that are too short to find a node silent still learn of it.
    fn probe(&self) {
        let mut probe = self.probe.lock();
        if !self.lasts() && probe.as_ref().is_some_and(|probe| !probe.is_finished()) {
            return;
        }
        let (session, address, lasts) = (self.session.clone(), self.address.clone(), self.lasts.clone());
        let ask_until_answered = async move {
            while stays_unanswered(&session, &address, NODE_PATIENCE).await {
                lasts.store(true, Relaxed);
            }
            lasts.store(false, Relaxed);
        };
        *probe = Some(AbortOnDropHandle::new(self.session.environment.spawn(ask_until_answered)));
    }
}
