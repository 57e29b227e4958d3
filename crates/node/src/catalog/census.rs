//! A voter's copy of the leader's list of open readers, outside the log. If this voter comes to lead, even after a
//! restart, it then knows whom it has yet to hear from.

use std::{path::PathBuf, sync::Arc};

use parking_lot::Mutex;
use reshard_base::timing::CENSUS_EVERY;
use reshard_proto::message::{CatalogRequest, CatalogResponse, Census};
use reshard_session::Session;
use tokio::time::sleep;

use crate::summed;

pub(super) struct Copy {
    census: Mutex<Census>,
    /// Where it is saved. A simulated node has no folder.
    path: Option<PathBuf>,
}

impl Copy {
    pub fn load(path: Option<PathBuf>) -> Self {
        let saved = path.as_ref().map(|path| summed::load(path, "which readers were open"));
        Self { census: Mutex::new(saved.unwrap_or_default()), path }
    }

    pub fn get(&self) -> Census {
        self.census.lock().clone()
    }

    /// Keeps the copy fresh, for ever. Saving is apart from that, since the disk may hang.
    pub async fn follow(self: Arc<Self>, session: Arc<Session>) {
        let fetch = async {
            sleep(CENSUS_EVERY).await;
            loop {
                let request = CatalogRequest::Census { known: self.census.lock().revision };
                match session.call(&request).await {
                    Ok(CatalogResponse::Census(Some(census))) => *self.census.lock() = census,
                    Ok(CatalogResponse::Census(None)) => {}
                    _ => sleep(CENSUS_EVERY).await,
                }
            }
        };
        futures::future::join(fetch, self.keep_saved(&session)).await;
    }

    async fn keep_saved(&self, session: &Session) {
        let Some(path) = &self.path else { return };
        let (mut saved, mut has_failed) = (self.get(), false);
        loop {
            sleep(CENSUS_EVERY).await;
            if self.census.lock().readers == saved.readers {
                continue;
            }
            let (census, to) = (self.get(), path.clone());
            match session.environment.blocking(move || summed::save(&to, &census).map(|()| census)).await {
                Ok(census) => (saved, has_failed) = (census, false),
                Err(error) if !std::mem::replace(&mut has_failed, true) => {
                    tracing::warn!("cannot save in {path:?} which readers are open: {error}");
                }
                Err(_) => {}
            }
        }
    }
}
