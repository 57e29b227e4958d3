//! The network, for calls that block.

use std::{panic::resume_unwind, sync::Arc, thread, time::Duration};

use reshard_base::{Context, Result};
use tokio::runtime::{Builder, Runtime};

use super::source::Source;

/// How long the catalog and the node get to hear that the work's holds are released. Leases cover the rest.
const GOODBYES_WITHIN: Duration = Duration::from_secs(1);

/// A second source, with a runtime of its own that goes on pulling between calls.
///
/// The caller may be blocking the only thread of the store's runtime, whose connections then stand still.
pub(super) struct Aside {
    pub source: Arc<Source>,
    /// It is taken only to be shut down.
    runtime: Option<Runtime>,
}

impl Aside {
    pub fn new(source: &Source) -> Result<Self> {
        let runtime =
            Builder::new_multi_thread().worker_threads(1).thread_name("reshard-apply").enable_all().build();
        let runtime = runtime.context(|| "cannot start a runtime")?;
        let store = {
            let _context = runtime.enter();
            source.store.reconnect()
        };
        Ok(Self { source: Arc::new(Source::new(store, source.wanted.clone())), runtime: Some(runtime) })
    }

    /// Runs `work` on a thread of its own, since the caller's may belong to a runtime.
    pub fn run(&self, work: impl Future<Output = Result<()>> + Send) -> Result<()> {
        let runtime = self.runtime.as_ref().expect("it hasn't been dropped");
        thread::scope(|scope| {
            let thread = thread::Builder::new().name("reshard-apply".into());
            let thread = thread.spawn_scoped(scope, || runtime.block_on(work));
            thread.context(|| "cannot start a thread")?.join().unwrap_or_else(|panic| resume_unwind(panic))
        })
    }
}

impl Drop for Aside {
    fn drop(&mut self) {
        _ = self.run(async {
            self.source.store.close(GOODBYES_WITHIN).await;
            Ok(())
        });
        self.runtime.take().expect("it is dropped once").shutdown_background();
    }
}
