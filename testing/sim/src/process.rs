//! A set of tasks that are paused and killed together.

use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    panic::AssertUnwindSafe,
    rc::Rc,
    task::{Poll, Waker},
};

use futures::FutureExt;
use tokio::task::{AbortHandle, spawn_local};

use crate::{Promise, judge::broken};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Running,
    Paused,
    Ended,
}

pub struct Process {
    pub machine: usize,
    /// The voter that it takes for the leader.
    pub leader_guess: Cell<usize>,
    state: Cell<State>,
    tasks: RefCell<Vec<AbortHandle>>,
    woken_while_paused: RefCell<Vec<Waker>>,
}

impl Process {
    pub fn new(machine: usize) -> Rc<Self> {
        Rc::new(Self {
            machine,
            leader_guess: Cell::new(0),
            state: Cell::new(State::Running),
            tasks: RefCell::default(),
            woken_while_paused: RefCell::default(),
        })
    }

    pub fn spawn(self: &Rc<Self>, task: impl Future<Output = ()> + 'static) -> AbortHandle {
        let (process, mut task) = (self.clone(), Box::pin(AssertUnwindSafe(task).catch_unwind()));
        let handle = spawn_local(poll_fn(move |context| match process.state.get() {
            State::Ended => Poll::Ready(()),
            State::Paused => {
                process.woken_while_paused.borrow_mut().push(context.waker().clone());
                Poll::Pending
            }
            State::Running => task.poll_unpin(context).map(|ended| {
                if ended.is_err() {
                    broken(Promise::Progress, "a task panicked".into());
                }
            }),
        }));
        let mut tasks = self.tasks.borrow_mut();
        tasks.retain(|task| !task.is_finished());
        tasks.push(handle.abort_handle());
        handle.abort_handle()
    }

    pub fn is_running(&self) -> bool {
        self.state.get() == State::Running
    }

    pub fn has_ended(&self) -> bool {
        self.state.get() == State::Ended
    }

    pub fn set_paused(&self, paused: bool) {
        if !self.has_ended() {
            self.state.set(if paused { State::Paused } else { State::Running });
            self.woken_while_paused.take().into_iter().for_each(Waker::wake);
        }
    }

    pub fn kill(&self) {
        self.state.set(State::Ended);
        self.tasks.take().iter().for_each(AbortHandle::abort);
    }
}
