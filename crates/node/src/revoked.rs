//! Saving the revocations, so that a restarted node refuses them before it has heard from the catalog.
//!
//! A restore takes the folder's record back, but leaves the files `seen*`. So one of those has the revocations too.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use reshard_base::{Context, Result};
use reshard_net::{Access, Endpoint};
use reshard_session::Session;
use reshard_wire::change::Warrants;
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{NodeConfig, folder::Folder, seen, summed};

const FILE: &str = "seen-revoked";
/// The catalog may be waiting for the very node that asks.
const ASK_FOR: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The cluster's id, and its revocations.
pub(crate) type Saved = (u64, (BTreeSet<u64>, Warrants));

/// What the file holds, unless it is another cluster's.
fn load(dir: &Path, cluster: u64) -> (BTreeSet<u64>, Warrants) {
    let (owner, known): Saved = summed::load(&dir.join(FILE), "the revocations that a restore has undone");
    if owner == cluster { known } else { Default::default() }
}

/// Gives the folder's record the revocations that it has lost in a restore.
pub(crate) fn recall(folder: &Folder, dir: &Path, cluster: u64) {
    let (revoked, warrants) = load(dir, cluster);
    folder.revoke(&revoked, &warrants);
}

/// Refuses a revoked caller of a node that has yet to join. If no leader answers, the folder's list must do.
pub(crate) async fn check_caller(config: &NodeConfig, caller: &Access) -> Result<()> {
    let (dir, cluster) = (config.dir.clone(), config.url.cluster_id());
    let read = move || (load(&dir, cluster).0, seen::load(&dir));
    let (saved, seen) = spawn_blocking(read).await.expect("loading doesn't panic");
    let session = Session::new(Endpoint::new(&config.url)?, config.delta, None);
    session.recall(seen);
    _ = timeout(ASK_FOR, session.exchange_revocations()).await;
    session.endpoint.revoke(&saved);
    session.endpoint.check_not_revoked(caller)
}

/// They are in force already, so a disk that fails or hangs holds up nothing but this.
pub(crate) async fn keep(folder: Arc<Folder>, dir: PathBuf, session: Arc<Session>) {
    let (mut revoked, mut warrants) = (session.endpoint.revoked(), session.warrants());
    let (cluster, from) = (session.endpoint.url().cluster_id(), dir.clone());
    let saved = spawn_blocking(move || load(&from, cluster)).await.expect("loading doesn't panic");
    let (mut saved, mut has_failed) = (saved, false);
    loop {
        let ids = revoked.borrow_and_update().clone();
        let now = (ids, warrants.borrow_and_update().clone());
        if now == saved {
            // The session keeps both senders alive.
            tokio::select! {
                _ = revoked.changed() => continue,
                _ = warrants.changed() => continue,
            }
        }
        let (folder, path) = (folder.clone(), dir.join(FILE));
        let save = move || {
            folder.revoke(&now.0, &now.1);
            folder.save()?;
            summed::save(&path, &(cluster, &now))
                .context(|| format!("cannot write {:?}", reshard_net::shown(&path)))
                .map(|()| now)
        };
        match spawn_blocking(save).await.expect("saving doesn't panic") {
            Ok(now) => (saved, has_failed) = (now, false),
            Err(error) => {
                if !std::mem::replace(&mut has_failed, true) {
                    tracing::warn!("cannot save the revoked credentials, and will keep trying: {error}");
                }
                sleep(RETRY_AFTER).await;
            }
        }
    }
}
