//! Saving the revocations, so that a restarted node refuses them before it has heard from the catalog.

use std::{sync::Arc, time::Duration};

use reshard_session::Session;
use tokio::{task::spawn_blocking, time::sleep};

use crate::folder::Folder;

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// They are in force already, so a disk that fails or hangs holds up nothing but this.
pub(crate) async fn keep(folder: Arc<Folder>, session: Arc<Session>) {
    let mut revoked = session.endpoint.revoked();
    let (mut saved, mut has_failed) = (folder.revoked(), false);
    while let Ok(now) = revoked.wait_for(|now| *now != saved).await.map(|now| now.clone()) {
        let (folder, warrants) = (folder.clone(), session.warrants());
        let save = move || {
            folder.revoke(&now, &warrants);
            folder.save().map(|()| now)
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
