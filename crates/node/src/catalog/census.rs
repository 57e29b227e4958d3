//! A voter's copy of the leader's list of open readers, outside the log. If this voter comes to lead, even after a
//! restart, it then knows whom it has yet to hear from.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use reshard_base::{
    NodeId,
    timing::{CENSUS_EVERY, CENSUS_SAVED_WITHIN},
};
use reshard_proto::message::{CatalogRequest, CatalogResponse, Census};
use reshard_session::Session;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::summed;

pub(super) struct Copy {
    census: watch::Sender<Census>,
    /// The revision that the file has, or that it has failed to take.
    written: watch::Sender<(u64, u64)>,
    /// Whether a leader has given it to this process. The file's may be of any age.
    is_fresh: AtomicBool,
    /// Where it is saved. A simulated node has no folder.
    path: Option<PathBuf>,
}

impl Copy {
    pub fn load(path: Option<PathBuf>) -> Self {
        let saved = path.as_ref().map(|path| summed::load(path, "which readers were open"));
        let census: Census = saved.unwrap_or_default();
        let written = watch::Sender::new(census.revision);
        Self { census: watch::Sender::new(census), written, is_fresh: AtomicBool::new(false), path }
    }

    pub fn get(&self) -> Census {
        self.census.borrow().clone()
    }

    pub fn is_fresh(&self) -> bool {
        self.is_fresh.load(Relaxed)
    }

    fn revision(&self) -> (u64, u64) {
        self.census.borrow().revision
    }

    /// Waits until the file has the copy, or has failed to take it.
    pub async fn saved(&self) {
        if self.path.is_some() {
            _ = self.written.subscribe().wait_for(|written| *written == self.revision()).await;
        }
    }

    /// Keeps the copy fresh, for ever. Saving is apart from that, since the disk may hang.
    pub async fn follow(self: Arc<Self>, session: Arc<Session>, voter: NodeId) {
        let fetch = async {
            let mut readers = None;
            loop {
                let (known, hands_in) = (self.revision(), readers.is_some());
                match session.call(&CatalogRequest::Census { voter, known, readers: readers.take() }).await {
                    Ok(CatalogResponse::CopyWanted) => readers = Some(self.get().readers),
                    Ok(CatalogResponse::Census(Some(census))) => {
                        let disk_keeps_up = *self.written.borrow() == known;
                        self.census.send_replace(census);
                        self.is_fresh.store(true, Relaxed);
                        // The next call tells the leader that this voter has the change.
                        if disk_keeps_up {
                            _ = timeout(CENSUS_SAVED_WITHIN, self.saved()).await;
                        }
                    }
                    Ok(CatalogResponse::Census(None)) => self.is_fresh.store(true, Relaxed),
                    Err(error) if hands_in => {
                        tracing::warn!("the leader doesn't take this voter's list of readers: {error}");
                        sleep(CENSUS_EVERY).await;
                    }
                    _ => sleep(CENSUS_EVERY).await,
                }
            }
        };
        futures::future::join(fetch, self.keep_saved(&session, self.get())).await;
    }

    async fn keep_saved(&self, session: &Session, mut saved: Census) {
        let Some(path) = &self.path else { return };
        let (mut changes, mut has_failed) = (self.census.subscribe(), false);
        loop {
            let census = changes.borrow_and_update().clone();
            let (revision, to) = (census.revision, path.clone());
            let written = match census == saved {
                true => Ok(census),
                false => {
                    session.environment.blocking(move || summed::save(&to, &census).map(|()| census)).await
                }
            };
            self.written.send_replace(revision);
            match written {
                Ok(census) => {
                    (saved, has_failed) = (census, false);
                    _ = changes.changed().await;
                }
                Err(error) => {
                    if !std::mem::replace(&mut has_failed, true) {
                        tracing::warn!("cannot save in {path:?} which readers are open: {error}");
                    }
                    sleep(CENSUS_EVERY).await;
                }
            }
        }
    }
}
