//! The network, for calls that block.

use std::{panic::resume_unwind, thread, time::Duration};

use reshard_base::{Context, Result};
use tokio::runtime::Builder;

use crate::Store;

/// How long the catalog and the node get to hear that the work's holds are released. Leases cover the rest.
const GOODBYES_WITHIN: Duration = Duration::from_secs(1);

/// Runs `work` with a twin of the store, on a thread and a runtime of their own.
///
/// The caller may be blocking the only thread of the store's runtime, whose connections then stand still.
pub(super) fn run(store: &Store, work: impl AsyncFnOnce(Store) -> Result<()> + Send) -> Result<()> {
    let run = || {
        let runtime =
            Builder::new_current_thread().enable_all().build().context(|| "cannot start a runtime")?;
        let result = runtime.block_on(async {
            let twin = store.twin();
            let result = work(twin.clone()).await;
            twin.close(GOODBYES_WITHIN).await;
            result
        });
        runtime.shutdown_background();
        result
    };
    thread::scope(|scope| {
        let thread = thread::Builder::new().name("reshard-apply".into()).spawn_scoped(scope, run);
        thread.context(|| "cannot start a thread")?.join().unwrap_or_else(|panic| resume_unwind(panic))
    })
}
