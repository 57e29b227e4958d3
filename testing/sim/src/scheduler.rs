//! The order in which tasks that were woken together run. It comes from the seed, and not from the order of the
//! wakes, which Tokio's `watch` draws from a generator that can't be seeded.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    sync::Arc,
    task::{Poll, Wake, Waker},
};

use parking_lot::Mutex;

use crate::world::random;

#[derive(Default)]
struct State {
    tasks: u64,
    /// The runtime's wakers, by the tasks' numbers.
    woken: BTreeMap<u64, Waker>,
    dispatcher: Option<Waker>,
}

#[derive(Clone, Default)]
pub struct Scheduler(Arc<Mutex<State>>);

struct Detour {
    scheduler: Scheduler,
    task: u64,
    waker: Waker,
}

impl Wake for Detour {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut state = self.scheduler.0.lock();
        state.woken.insert(self.task, self.waker.clone());
        state.dispatcher.take().into_iter().for_each(Waker::wake);
    }
}

impl Scheduler {
    /// Numbers a new task, and gives the waker that it must use in place of the runtime's.
    pub fn enrol(&self, waker: Waker) -> (u64, Waker) {
        let mut state = self.0.lock();
        state.tasks += 1;
        (state.tasks, Arc::new(Detour { scheduler: self.clone(), task: state.tasks, waker }).into())
    }

    /// Passes wakes on to the runtime, for ever.
    pub async fn dispatch(self) {
        poll_fn(|context| {
            let mut state = self.0.lock();
            state.dispatcher = Some(context.waker().clone());
            let mut woken: Vec<_> = std::mem::take(&mut state.woken).into_values().collect();
            drop(state);
            random(|random| random.shuffle(&mut woken));
            woken.into_iter().for_each(Waker::wake);
            Poll::Pending
        })
        .await
    }
}
