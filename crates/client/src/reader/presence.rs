//! Noticing that a version was removed while its work waited for the next poll. See `journal/polls-and-removals.md`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::timing::PRESENCE_TRUSTED_FOR;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{Store, moving_on::LOOK_FOR_REMOVAL_EVERY};

/// Whether the version of some finished work still exists.
pub(super) struct Presence {
    version: Arc<Version>,
    /// When the version's hold was asked for.
    since: Instant,
    /// The highest version that the client had been told of when the work began.
    told: u64,
    is_parked: watch::Sender<bool>,
    /// Stays set if a call is cancelled while it asks.
    is_being_asked: AtomicBool,
    _watcher: AbortOnDropHandle<()>,
}

struct Version {
    store: Store,
    model: String,
    number: u64,
    is_removed: AtomicBool,
    /// The latest moment at which it is known to have existed.
    existed_at: Mutex<Instant>,
}

impl Version {
    async fn ask(&self) {
        let asked_at = Instant::now();
        match self.store.exists(&self.model, self.number).await {
            Some(true) => {
                let mut existed_at = self.existed_at.lock();
                *existed_at = asked_at.max(*existed_at);
            }
            Some(false) => self.is_removed.store(true, Relaxed),
            None => {}
        }
    }
}

impl Presence {
    pub fn new(store: &Store, model: &str, number: u64, since: Instant, told: u64) -> Self {
        let version = Version {
            store: store.clone(),
            model: model.into(),
            number,
            is_removed: false.into(),
            existed_at: since.into(),
        };
        let (version, (is_parked, mut parked)) = (Arc::new(version), watch::channel(false));
        let (watched, mut asked) = (version.clone(), since);
        let watcher = store.session().environment.spawn(async move {
            while !watched.is_removed.load(Relaxed) {
                sleep_until(asked + LOOK_FOR_REMOVAL_EVERY).await;
                if parked.wait_for(|is_parked| *is_parked).await.is_err() {
                    return;
                }
                asked = Instant::now();
                watched.ask().await;
            }
        });
        let _watcher = AbortOnDropHandle::new(watcher);
        Self { version, since, told, is_parked, is_being_asked: false.into(), _watcher }
    }

    /// Says whether the work waits for a call. While it does, the catalog is asked in the background.
    pub fn set_parked(&self, is_parked: bool) {
        self.is_parked.send_replace(is_parked);
    }

    /// Asks the catalog, unless the hold was asked for after the call `began`. A caller that has cancelled one question
    /// might cancel every one, so the next call goes without.
    pub async fn refresh(&self, began: Instant, patience: Duration) {
        if self.since < began && !patience.is_zero() && !self.is_being_asked.swap(true, Relaxed) {
            _ = timeout(patience, Box::pin(self.version.ask())).await;
            self.is_being_asked.store(false, Relaxed);
        }
    }

    /// Whether a call that `began` then has neither its own answer from the catalog, nor a recent one.
    pub fn is_in_doubt(&self, began: Instant) -> bool {
        let existed_at = *self.version.existed_at.lock();
        !self.is_removed() && existed_at < began && existed_at.elapsed() >= PRESENCE_TRUSTED_FOR
    }

    pub async fn outwait_doubt(&self, began: Instant) {
        loop {
            Box::pin(self.version.ask()).await;
            if !self.is_in_doubt(began) {
                return;
            }
            sleep(LOOK_FOR_REMOVAL_EVERY).await;
        }
    }

    pub fn number(&self) -> u64 {
        self.version.number
    }

    pub fn is_removed(&self) -> bool {
        self.version.is_removed.load(Relaxed)
    }

    /// Work that began after the client was told of a version is below it only if that version is gone.
    pub fn is_overtaken_by(&self, told: u64) -> bool {
        self.version.number < told && self.told < told
    }
}
