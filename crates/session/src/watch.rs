//! A node's waits on many models, in one watch. See `journal/only-changes.md`.
//!
//! One wait at a time is a call of its own, which is the cheapest way for a host that reads one model. Each further one is
//! *enlisted* with the leader, and a call that *listens* brings the ends of them all.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::select_all;
use parking_lot::Mutex;
use reshard_base::Result;
use reshard_wire::message::{Bookmark, CatalogRequest, CatalogResponse, EndedWait, Enlistment, Wait};
use tokio::{
    sync::{Semaphore, oneshot},
    time::sleep,
};

use crate::{Session, expect};

/// How many more calls listen beside the main one. They bring what ends while that one is on its way back to the leader.
const SPARE_LISTENERS: usize = 3;
/// How often the listeners look whether any wait is left.
const LISTENERS_LINGER: Duration = Duration::from_secs(5);
/// The pause after a listener was refused. The waits are then enlisted again, and are told why.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(100);

struct Open {
    /// The leader's name for the watch that has it.
    watch: Option<Bookmark>,
    /// It is dropped if that watch is gone.
    end: oneshot::Sender<CatalogResponse>,
}

#[derive(Default)]
struct Waits {
    watcher: Option<u64>,
    last_id: u64,
    open: BTreeMap<u64, Open>,
    /// The waits that the leader may forget.
    done: BTreeSet<u64>,
    /// The watches that are being listened to.
    heard: BTreeSet<Bookmark>,
}

impl Waits {
    fn end(&mut self, ended: Vec<EndedWait>) {
        for EndedWait { id, end, .. } in ended {
            self.done.insert(id);
            if let Some(open) = self.open.remove(&id) {
                _ = open.end.send(end.response());
            }
        }
    }
}

pub(super) struct Watch {
    /// The turn of the wait that is a call of its own.
    alone: Semaphore,
    waits: Mutex<Waits>,
}

impl Default for Watch {
    fn default() -> Self {
        Self { alone: Semaphore::new(1), waits: Mutex::default() }
    }
}

/// Gives a wait up when it is dropped.
struct Enlisted<'a>(&'a Watch, u64);

impl Drop for Enlisted<'_> {
    fn drop(&mut self) {
        let mut waits = self.0.waits.lock();
        if waits.open.remove(&self.1).is_some() {
            waits.done.insert(self.1);
        }
    }
}

impl Session {
    /// Waits for news of a model, and gives the answer to [`Wait::request`].
    pub async fn wait(self: &Arc<Self>, model: &str, wait: Wait) -> Result<CatalogResponse> {
        let (request, turn) = (wait.clone().request(model.to_owned()), self.watch.alone.try_acquire());
        let is_alike = matches!(wait, Wait::Version { .. });
        if turn.is_ok() || self.own.is_none() {
            return if is_alike { self.call_alike(&request).await } else { self.call(&request).await };
        }
        let by_hash = is_alike && self.takes_hashes();
        let response = loop {
            if let Some(response) = Box::pin(self.enlist(model, wait.clone(), by_hash)).await? {
                break response;
            }
        };
        if is_alike { Box::pin(self.unhash(&request, response)).await } else { Ok(response) }
    }

    /// It gives `None` if the watch is gone, as it is with its leader.
    async fn enlist(
        self: &Arc<Self>,
        model: &str,
        wait: Wait,
        by_hash: bool,
    ) -> Result<Option<CatalogResponse>> {
        let (end, mut ended) = oneshot::channel();
        let (watcher, id, done) = {
            let mut waits = self.watch.waits.lock();
            waits.last_id += 1;
            let id = waits.last_id;
            waits.open.insert(id, Open { watch: None, end });
            let watcher = *waits.watcher.get_or_insert_with(|| self.environment.random_u64());
            (watcher, id, std::mem::take(&mut waits.done))
        };
        let _enlisted = Enlisted(&self.watch, id);
        let enlistment = Enlistment { watcher, id, model: model.to_owned(), wait, by_hash };
        let response = self.call(&CatalogRequest::Enlist { enlistment, done }).await?;
        let (name, at_once) =
            expect!(response, CatalogResponse::Watched { name: Some(name), ended } => (name, ended))?;
        {
            let mut waits = self.watch.waits.lock();
            waits.end(at_once);
            waits.open.entry(id).and_modify(|open| open.watch = Some(name));
            if waits.heard.insert(name) {
                self.environment.spawn(listen_while_needed(self.clone(), watcher, name));
            }
        }
        Ok((&mut ended).await.ok())
    }

    /// Returns when the watch is gone.
    async fn listen(&self, watcher: u64, name: Bookmark, is_spare: bool) {
        loop {
            let done = std::mem::take(&mut self.watch.waits.lock().done);
            match self.call(&CatalogRequest::Listen { watcher, name, done, is_spare }).await {
                Ok(CatalogResponse::Watched { name: Some(_), ended }) => self.watch.waits.lock().end(ended),
                Ok(_) => return,
                Err(_) => return sleep(PAUSE_AFTER_REFUSAL).await,
            }
        }
    }
}

async fn listen_while_needed(session: Arc<Session>, watcher: u64, name: Bookmark) {
    let listeners = (0..=SPARE_LISTENERS).map(|turn| Box::pin(session.listen(watcher, name, turn > 0)));
    let is_needed = || session.watch.waits.lock().open.values().any(|open| open.watch == Some(name));
    let idle = async {
        sleep(LISTENERS_LINGER).await;
        while is_needed() {
            sleep(LISTENERS_LINGER).await;
        }
    };
    tokio::select! {
        biased;
        _ = select_all(listeners) => {}
        () = idle => {}
    }
    let mut waits = session.watch.waits.lock();
    waits.heard.remove(&name);
    let lost =
        Vec::from_iter(waits.open.extract_if(.., |_, open| open.watch == Some(name)).map(|(id, _)| id));
    waits.done.extend(lost);
}
