//! A disk that takes time, loses what isn't synced, and can fail.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use reshard_base::Error;
use tokio::{sync::mpsc, time::sleep};
use tokio_util::sync::CancellationToken;

use super::ms;
use crate::disk::{Change, Disk, Done, Records};

/// The part of a disk that outlives a process.
#[derive(Default)]
pub struct Platter {
    pub records: Mutex<Records>,
    pub sync_ms: AtomicU64,
    pub failing: AtomicBool,
    /// Whether its records were copied here file by file. A snapshot of the whole disk doesn't show.
    pub is_copy: AtomicBool,
}

impl Platter {
    pub fn apply(&self, changes: impl IntoIterator<Item = Change>) {
        let mut records = self.records.lock();
        changes.into_iter().for_each(|change| change.apply(&mut records));
    }
}

pub struct SimDisk(mpsc::UnboundedSender<(Vec<Change>, Done)>, Arc<Platter>, CancellationToken);

impl SimDisk {
    pub fn start(platter: Arc<Platter>, crashed: CancellationToken) -> Self {
        let (sender, mut writes) = mpsc::unbounded_channel::<(Vec<Change>, Done)>();
        let disk = Self(sender, platter.clone(), crashed.clone());
        tokio::spawn(async move {
            let (mut batch, mut broken) = (Vec::new(), false);
            while writes.recv_many(&mut batch, usize::MAX).await > 0 {
                // A crash in the first half loses the batch; in the second, only its acknowledgement.
                let half = ms(platter.sync_ms.load(Relaxed).div_ceil(2));
                sleep(half).await;
                broken |= crashed.is_cancelled() || platter.failing.load(Relaxed);
                let (changes, waiting): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
                platter.apply(changes.into_iter().flatten().filter(|_| !broken));
                sleep(half).await;
                for done in waiting {
                    done(if broken { Err(Error::full("the disk has failed")) } else { Ok(()) });
                }
            }
        });
        disk
    }
}

impl Disk for SimDisk {
    fn write(&self, changes: Vec<Change>, done: Done) {
        _ = self.0.send((changes, done));
    }

    fn is_copy(&self) -> bool {
        self.1.is_copy.load(Relaxed)
    }

    fn own(&self) {
        let (platter, crashed) = (self.1.clone(), self.2.clone());
        let own = move |outcome: Result<(), Error>| {
            platter.is_copy.fetch_and(outcome.is_err() || crashed.is_cancelled(), Relaxed);
        };
        if self.is_copy() {
            self.write(Vec::new(), Box::new(own));
        }
    }

    fn close(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }
}
