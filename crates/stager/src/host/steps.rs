//! Resolving a version once for all of a host's readers that ask for it together.
//!
//! A call only shares a step that is sent after the call began. An earlier step could give a version older
//! than one that the caller has already seen.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use futures::future::OptionFuture;
use parking_lot::Mutex;
use reshard_base::{Error, Result};
use reshard_net::Connection;
use reshard_plan::Demand;
use reshard_session::{
    Lease,
    serve::{Failure, working},
};
use reshard_wire::{PublishId, Selector, message::Waiter};
use tokio::sync::{oneshot, watch};

use super::Model;
use crate::{Audience, Want, patches::Handover};

/// How often a waiting step checks whether all its callers have given up.
const ABANDON_CHECK: Duration = Duration::from_millis(250);

/// A held version, shared by the readers that asked for it.
pub(super) struct Step {
    pub lease: Lease,
    /// Keeps what was being pulled ahead going until the readers stage it.
    pulling_ahead: Mutex<Option<Want>>,
}

impl Step {
    /// One that a single reader has to itself.
    pub fn of(lease: Lease) -> Arc<Self> {
        Arc::new(Self { lease, pulling_ahead: Mutex::default() })
    }

    /// A hold that stages nothing would otherwise keep a buffer for as long as it lasts.
    pub fn stop_pulling_ahead(&self) {
        *self.pulling_ahead.lock() = None;
    }
}

struct Caller {
    waiter: Option<Waiter>,
    /// The open publish whose patches are being pulled for it.
    ahead: watch::Sender<Option<PublishId>>,
    answer: oneshot::Sender<Result<Arc<Step>>>,
}

impl Caller {
    fn is_closed(&self) -> bool {
        self.answer.is_closed()
    }
}

/// What callers must agree in to share a step: the selector, and a random number if they want a hold of their own.
type Wish = (Selector, Option<u64>);

/// For each wish with a task running, the callers that wait for its next step.
#[derive(Default)]
pub(super) struct Steps(Mutex<BTreeMap<Wish, Vec<Caller>>>);

/// The host's readers, of which some wait with this selector. The version that they wait for will be the newest.
struct Waiting<'a>(&'a Model, &'a Wish);

impl Audience for Waiting<'_> {
    fn waiters(&self) -> Option<Vec<Waiter>> {
        let steps = self.0.steps.0.lock();
        let views = self.0.views.lock();
        // Whoever only holds the version probably does so for this host's readers.
        let meant =
            |caller: &Caller| caller.waiter.map_or_else(|| views.prompt_readers(), |waiter| vec![waiter]);
        let waiters = steps[self.1].iter().filter(|caller| !caller.is_closed()).flat_map(meant);
        (views.readers() > 0).then(|| waiters.filter(|waiter| views.get(waiter.view).is_some()).collect())
    }

    fn patched_with(&self, waiter: Waiter) -> Vec<Demand> {
        self.0.views.lock().patched_with(waiter, 0)
    }

    fn whole_with(&self, waiter: Waiter, publish: PublishId, is_dense: bool) -> Option<Demand> {
        let mut views = self.0.views.lock();
        let joining = views.whole_with(waiter, 0, publish, is_dense);
        views.demand_of(&joining)
    }

    fn views(&self) -> Vec<Demand> {
        self.0.views.lock().all().cloned().collect()
    }

    fn note_patches_ahead(&self, publish: PublishId) {
        self.0.steps.0.lock()[self.1].iter().for_each(|caller| _ = caller.ahead.send(Some(publish)));
    }
}

impl Model {
    /// Resolves and holds a version for a reader, which meanwhile gets the patches that are pulled ahead for it.
    pub async fn step_for(
        self: &Arc<Self>,
        connection: &mut Connection,
        selector: Selector,
        waiter: Option<Waiter>,
        is_own: bool,
    ) -> Result<(Arc<Step>, Option<Handover>), Failure> {
        let (sender, mut ahead) = watch::channel(None);
        let wish = (selector, is_own.then(|| self.stages.session.environment.random_u64()));
        let (mut step, mut handover) = (pin!(self.step(wish, waiter, sender)), None::<Handover>);
        loop {
            let next = async {
                loop {
                    tokio::select! {
                        biased;
                        step = &mut step => return step.map(Some),
                        Some(()) = OptionFuture::from(handover.as_ref().map(Handover::wait_ahead)) => {
                            return Ok(None);
                        }
                        Ok(()) = ahead.changed() => {}
                    }
                    if let Some((waiter, publish)) = waiter.zip(*ahead.borrow_and_update())
                        && let Some(patching) = self.stages.patchings.of(waiter, publish)
                    {
                        handover = Some(Handover::new(&patching, waiter.view, handover.take()));
                    }
                }
            };
            match working(connection, next).await? {
                Some(step) => return Ok((step, handover)),
                None => handover.as_mut().expect("it has enough to send").send_some(connection).await?,
            }
        }
    }

    async fn step(
        self: &Arc<Self>,
        wish: Wish,
        waiter: Option<Waiter>,
        ahead: watch::Sender<Option<PublishId>>,
    ) -> Result<Arc<Step>> {
        if let (Selector::After(_), Some(waiter)) = (&wish.0, waiter) {
            self.views.lock().note_asking(waiter, 0);
        }
        let (answer, step) = oneshot::channel();
        let caller = Caller { waiter, ahead, answer };
        let start = |wish: &Wish| {
            self.stages.session.environment.spawn(self.clone().run_steps(wish.clone()));
            Vec::new()
        };
        self.steps.0.lock().entry(wish).or_insert_with_key(start).push(caller);
        step.await.unwrap_or_else(|_| Err(Error::unavailable("the node is stopping")))
    }

    async fn run_steps(self: Arc<Self>, wish: Wish) {
        loop {
            let callers = Mutex::new(Vec::new());
            let admit =
                || callers.lock().append(self.steps.0.lock().get_mut(&wish).expect("this task removes it"));
            let abandoned = async {
                loop {
                    tokio::time::sleep(ABANDON_CHECK).await;
                    let mut steps = self.steps.0.lock();
                    let queued = steps.get_mut(&wish).expect("this task removes it");
                    queued.retain(|caller| !caller.is_closed());
                    if queued.is_empty() && callers.lock().iter().all(Caller::is_closed) {
                        return;
                    }
                }
            };
            let audience = Waiting(&self, &wish);
            let resolved = tokio::select! {
                biased;
                resolved = self.stages.resolve(&wish.0, &audience, admit) => Some(resolved),
                () = abandoned => None,
            };
            if let Some(resolved) = resolved {
                // A wait that failed before any step was sent fails for all who were waiting.
                if callers.lock().is_empty() && resolved.is_err() {
                    admit();
                }
                let step = resolved.map(|(lease, want)| Arc::new(Step { lease, pulling_ahead: want.into() }));
                callers.into_inner().into_iter().for_each(|caller| drop(caller.answer.send(step.clone())));
            }
            let mut steps = self.steps.0.lock();
            if steps[&wish].is_empty() {
                steps.remove(&wish);
                return;
            }
        }
    }
}
