//! Resolving a version once for all of a host's readers that ask for it together.
//!
//! A call only shares a step that is sent after the call began. An earlier step could give a version older
//! than one that the caller has already seen.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use crate::Want;
use parking_lot::Mutex;
use reshard_base::{Error, Result};
use reshard_proto::Selector;
use reshard_session::Lease;
use tokio::sync::oneshot;

use super::Model;

/// How often a waiting step checks whether all its callers have given up.
const ABANDON_CHECK: Duration = Duration::from_millis(250);

/// A held version, shared by the readers that asked for it.
pub(super) struct Step {
    pub lease: Lease,
    /// Keeps what was being pulled ahead going until the readers stage it.
    pulling_ahead: Mutex<Option<Want>>,
}

impl Step {
    /// A hold that stages nothing would otherwise keep a buffer for as long as it lasts.
    pub fn stop_pulling_ahead(&self) {
        *self.pulling_ahead.lock() = None;
    }
}

type Caller = oneshot::Sender<Result<Arc<Step>>>;

/// For each selector with a task running, the callers that wait for its next step.
#[derive(Default)]
pub(super) struct Steps(Mutex<BTreeMap<Selector, Vec<Caller>>>);

impl Model {
    pub async fn step(self: &Arc<Self>, selector: Selector) -> Result<Arc<Step>> {
        let (caller, step) = oneshot::channel();
        let start = |selector: &Selector| {
            self.stages.session.environment.spawn(self.clone().run_steps(selector.clone()));
            Vec::new()
        };
        self.steps.0.lock().entry(selector).or_insert_with_key(start).push(caller);
        step.await.unwrap_or_else(|_| Err(Error::unavailable("the node is stopping")))
    }

    async fn run_steps(self: Arc<Self>, selector: Selector) {
        loop {
            let callers = Mutex::new(Vec::new());
            let admit = || {
                callers.lock().append(self.steps.0.lock().get_mut(&selector).expect("this task removes it"))
            };
            let abandoned = async {
                loop {
                    tokio::time::sleep(ABANDON_CHECK).await;
                    let mut steps = self.steps.0.lock();
                    let queued = steps.get_mut(&selector).expect("this task removes it");
                    queued.retain(|caller| !caller.is_closed());
                    if queued.is_empty() && callers.lock().iter().all(Caller::is_closed) {
                        return;
                    }
                }
            };
            let resolved = tokio::select! {
                biased;
                resolved = self.stages.resolve(&selector, || self.views.lock().audience(), admit) => Some(resolved),
                () = abandoned => None,
            };
            if let Some(resolved) = resolved {
                // A wait that failed before any step was sent fails for all who were waiting.
                if callers.lock().is_empty() && resolved.is_err() {
                    admit();
                }
                let step = resolved.map(|(lease, want)| Arc::new(Step { lease, pulling_ahead: want.into() }));
                callers.into_inner().into_iter().for_each(|caller| drop(caller.send(step.clone())));
            }
            let mut steps = self.steps.0.lock();
            if steps[&selector].is_empty() {
                steps.remove(&selector);
                return;
            }
        }
    }
}
