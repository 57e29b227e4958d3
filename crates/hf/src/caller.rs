//! What an import or an export has from its caller: its patience, a way to stop it, and an ear for its progress.

use std::{
    future,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use reshard_base::{Error, Result};
use tokio::runtime::Handle;

const STOP_POLL: Duration = Duration::from_millis(50);

/// What the caller gives to each import or export.
#[derive(Clone)]
pub struct Caller {
    /// The longest wait for any one step.
    pub timeout: Duration,
    /// That for a step which takes longer for a larger model.
    pub bulk_timeout: Duration,
    /// How the caller ends the work.
    pub stop: Stop,
    /// Any thread may call it.
    pub progress: Arc<dyn Fn(Progress) + Send + Sync>,
}

/// How far the weights have come.
#[derive(Clone, Copy)]
pub enum Progress {
    /// So many bytes are to move.
    Total(u64),
    /// So many more have.
    Moved(u64),
    /// All have, and this step follows.
    Step(&'static str),
}

/// Ends work that would leave half a change behind if it were dropped at any moment.
///
/// To stop it, set [`Self::asked`], and then drop its future unless it [must finish](Self::must_finish).
#[derive(Clone, Default)]
pub struct Stop {
    /// A signal's handler may set it.
    pub asked: Arc<AtomicBool>,
    must_finish: Arc<AtomicBool>,
}

impl Stop {
    /// Whether the work has made its change, or can no longer take it back.
    pub fn must_finish(&self) -> bool {
        self.must_finish.load(SeqCst)
    }

    /// Whether the work is to end now.
    pub fn is_due(&self) -> bool {
        self.asked.load(SeqCst) && !self.must_finish()
    }

    /// From now on, the work [must finish](Self::must_finish).
    pub fn pass_last_chance(&self) {
        self.must_finish.store(true, SeqCst);
    }

    /// Goes no further if a stop has been asked for. After this the work must finish.
    pub(crate) async fn last_chance(&self) {
        if self.asked.load(SeqCst) {
            future::pending().await
        }
        self.pass_last_chance();
    }

    /// Blocks any thread until a future ends, or a stop is due.
    pub(crate) fn wait_for<T>(&self, runtime: &Handle, future: impl Future<Output = Result<T>>) -> Result<T> {
        let unless_stopped = async {
            tokio::pin!(future);
            while !self.is_due() {
                if let Ok(outcome) = tokio::time::timeout(STOP_POLL, &mut future).await {
                    return outcome;
                }
            }
            Err(Error::unavailable("the command was interrupted"))
        };
        tokio::task::block_in_place(|| runtime.block_on(unless_stopped))
    }
}
