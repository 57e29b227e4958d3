//! `reshard job watch`. A job's command may set an archive itself, and at the job's end no voter may be left to say so.

use std::time::Duration;

use reshard_base::{ErrorKind, Result};
use tokio::time::sleep;

use super::ending;
use crate::{client::Client, exit_code, output, runtime};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Returns the exit code. The line comes once the voters have been reached, or could not be, so the command may then start.
pub async fn watch(client: Client) -> Result<u8> {
    runtime::ignore_warnings();
    let archive = async {
        let mut store = client.connect().await;
        let mut answer = async { store.clone()?.has_archives(client.timeout()).await }.await;
        output::print("Watching for an archive.")?;
        while answer != Ok(true) {
            if answer.is_err() {
                sleep(RETRY_PAUSE).await;
            }
            if store.is_err() {
                store = client.connect().await;
            }
            answer = async { store.clone()?.await_archive(client.timeout()).await }.await;
        }
        Ok(0)
    };
    tokio::select! {
        biased;
        code = archive => code,
        _ = ending::by_input() => Ok(exit_code(ErrorKind::NotFound)),
    }
}
