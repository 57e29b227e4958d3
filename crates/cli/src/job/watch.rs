//! Learning that a job's command has set an archive itself. At the job's end no voter may be left to say so.

use std::time::Duration;

use reshard_base::{ErrorKind, Result};
use reshard_client::Store;
use tokio::time::sleep;

use super::ending;
use crate::{client::Client, exit_code, output, runtime};

const RETRY_PAUSE: Duration = Duration::from_millis(200);
const ROUND_TIME: Duration = Duration::from_secs(15);

/// `reshard job watch`, which returns its exit code. It prints its line once it has reached the voters, or has failed to.
pub async fn watch(client: Client) -> Result<u8> {
    runtime::ignore_warnings();
    let archive = async {
        let store = client.connect().await;
        _ = async { store.clone()?.has_archives(client.timeout()).await }.await;
        output::print("Watching for an archive.")?;
        until_archive(store.ok(), async || client.connect().await).await;
        Ok(0)
    };
    tokio::select! {
        biased;
        code = archive => code,
        _ = ending::by_input() => Ok(exit_code(ErrorKind::NotFound)),
    }
}

/// Waits until a model has an archive, whatever fails meanwhile.
pub async fn until_archive(mut store: Option<Store>, connect: impl AsyncFn() -> Result<Store>) {
    loop {
        let answer = match &store {
            Some(store) => store.await_archive(ROUND_TIME).await,
            None => connect().await.map(|it| store = Some(it)).map(|()| false),
        };
        match answer {
            Ok(true) => return,
            Ok(false) => {}
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}
