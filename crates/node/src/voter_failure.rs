//! What a node does once its voter can't write its log.

use std::{sync::Arc, time::Duration};

use futures::future::OptionFuture;
use reshard_base::{Error, ErrorKind, Result};
use reshard_raft::{LogState, Voter};
use reshard_store::Store;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{Ending, catalog::Replicated, folder::Folder};

/// The free space at which a voter is tried again: several times what opening its log takes.
const ROOM_BYTES: u64 = 4 << 20;
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Resolves when the voter's failure ends the node. On a full disk, the store and the stager serve until there is room.
pub(crate) async fn ending(
    voter: &Voter<Replicated>,
    folder: &Folder,
    store: Option<&Arc<Store>>,
) -> Result<Ending> {
    let error = voter.failed().await;
    if error.kind != ErrorKind::Full {
        return Err(error);
    }
    tracing::error!("{error}; the node runs on without its voter, and starts again once the disk has room");
    let mut has_complained = false;
    loop {
        sleep(LOOK_EVERY).await;
        if !has_room(folder).await {
            continue;
        }
        // A restart would lose these copies, and the other holder's disk may be the same one.
        let unsaved = OptionFuture::from(store.map(Store::save_all)).await.unwrap_or_default();
        match unsaved.iter().find(|(_, error)| error.kind == ErrorKind::Full) {
            Some((id, error)) if !std::mem::replace(&mut has_complained, true) => {
                tracing::error!("the node waits for more room, since {id} is only in its memory: {error}")
            }
            None if has_room(folder).await => {
                tracing::warn!("the disk has room, so the node starts again");
                return Ok(Ending::NeedsRestart);
            }
            _ => {}
        }
    }
}

async fn has_room(folder: &Folder) -> bool {
    let dir = folder.catalog();
    let disk = spawn_blocking(move || rustix::fs::statvfs(dir)).await.expect("measuring doesn't panic");
    disk.is_ok_and(|disk| disk.f_bavail.saturating_mul(disk.f_frsize) >= ROOM_BYTES)
}

/// The next start sets a damaged log aside. Any other failure would only happen again.
pub(crate) fn restart_if_damaged(folder: &Folder, error: Error) -> Result<Ending> {
    if !matches!(reshard_raft::inspect(&folder.catalog()), Ok(LogState::Damaged(_))) {
        return Err(error);
    }
    tracing::error!("{error}, so the node starts again");
    Ok(Ending::NeedsRestart)
}
