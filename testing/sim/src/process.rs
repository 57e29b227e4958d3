//! A set of tasks that are paused and killed together, and the environment that the product's code gets in it.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    future::{pending, poll_fn},
    panic::AssertUnwindSafe,
    rc::Rc,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use futures::{FutureExt, future::BoxFuture};
use reshard_base::{Error, Result};
use reshard_client::Store;
use reshard_net::Endpoint;
use reshard_session::{BlockingWork, Environment, Globals, Session};
use send_wrapper::SendWrapper;
use tokio::runtime::Handle;

use crate::{
    Promise, faults,
    judge::{self, broken},
    network::{self, Dialler},
    tap::Tap,
    world::{DEADLINE, VOTERS, below, chance, mishap, random, sleep_ms, world},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Running,
    Paused,
    Ended,
}

pub struct Process {
    pub machine: usize,
    /// Whether it is its machine's node.
    pub is_node: bool,
    pub tap: Tap,
    state: Cell<State>,
    tasks: RefCell<BTreeMap<u64, Waker>>,
    globals: Globals,
}

impl Process {
    pub fn new(machine: usize) -> Rc<Self> {
        Self::with_role(machine, false)
    }

    pub fn of_node(machine: usize) -> Rc<Self> {
        Self::with_role(machine, true)
    }

    fn with_role(machine: usize, is_node: bool) -> Rc<Self> {
        let (tap, tasks, globals) = Default::default();
        Rc::new(Self { machine, is_node, tap, state: Cell::new(State::Running), tasks, globals })
    }

    pub fn environment(self: &Rc<Self>) -> Environment {
        Environment::new(Arc::new(Surroundings(SendWrapper::new(self.clone()))))
    }

    /// A new way to the cluster, which starts at any voter. `own` is as for [`Session::new`].
    pub fn session(self: &Rc<Self>, own: Option<(String, std::path::PathBuf)>) -> Arc<Session> {
        let first = below(VOTERS);
        let voters = (0..VOTERS).map(|turn| network::address((first + turn) % VOTERS));
        let url = world().url.with_addresses(voters.collect());
        let endpoint = Endpoint::over(&url, Box::new(Dialler(SendWrapper::new(self.clone()))));
        Session::new_in(self.environment(), endpoint, world().is_scripted() || chance(0.9), own)
    }

    /// Connects a client, which uses its machine's node if `by_node`.
    pub async fn connect(self: &Rc<Self>, by_node: bool) -> Store {
        loop {
            let socket = by_node.then(network::socket);
            match Store::connect_through(self.session(None), socket, DEADLINE).await {
                Ok(store) => return store,
                Err(_) => sleep_ms(100..500).await,
            }
        }
    }

    pub fn spawn(self: &Rc<Self>, task: impl Future<Output = ()> + 'static) {
        self.environment().spawn(SendWrapper::new(Box::pin(task)));
    }

    /// Polls a task while the process runs, and drops it when the process ends.
    async fn supervise(self: Rc<Self>, task: BoxFuture<'_, ()>) {
        let own_waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let (number, waker) = world().scheduler.enrol(own_waker);
        self.tasks.borrow_mut().insert(number, waker.clone());
        let enrolment = Enrolment(&self, number);
        let mut task = AssertUnwindSafe(task).catch_unwind();
        let ending = poll_fn(|_| match self.state.get() {
            State::Ended => Poll::Ready(None),
            State::Paused => Poll::Pending,
            State::Running => {
                let polled = task.poll_unpin(&mut Context::from_waker(&waker));
                if self.is_node && self.is_running() {
                    judge::copies::notice_frees(self.machine);
                }
                polled.map(Some)
            }
        });
        match ending.await {
            Some(Ok(())) => return,
            Some(Err(_)) => broken(Promise::Progress, "a task panicked".into()),
            None => {}
        }
        drop((task, enrolment));
        pending().await
    }

    pub fn is_running(&self) -> bool {
        self.state.get() == State::Running
    }

    pub fn has_ended(&self) -> bool {
        self.state.get() == State::Ended
    }

    pub fn set_paused(&self, paused: bool) {
        if !self.has_ended() {
            self.set_state(if paused { State::Paused } else { State::Running });
        }
    }

    /// Its links close at once, and its tasks are dropped without another step.
    pub fn kill(&self) {
        self.set_state(State::Ended);
        world().network.close_links_of(self);
    }

    fn set_state(&self, state: State) {
        self.state.set(state);
        self.tasks.borrow().values().for_each(Waker::wake_by_ref);
    }
}

/// A task's place in its process's list.
struct Enrolment<'a>(&'a Process, u64);

impl Drop for Enrolment<'_> {
    fn drop(&mut self) {
        self.0.tasks.borrow_mut().remove(&self.1);
    }
}

struct Surroundings(SendWrapper<Rc<Process>>);

impl reshard_session::Process for Surroundings {
    fn supervise<'a>(&self, task: BoxFuture<'a, ()>) -> BoxFuture<'a, ()> {
        SendWrapper::new(Rc::clone(&self.0).supervise(task)).boxed()
    }

    fn start_blocking(&self, _: &Handle, work: BlockingWork) {
        let process = Rc::clone(&self.0);
        self.0.spawn(async move {
            sleep_ms(0..if mishap(0.002) { 3000 } else { 40 }).await;
            let world = world();
            let machine = &world.machines[process.machine];
            let before = machine.disk.borrow().moved_bytes.get();
            let hand_over = work();
            if process.is_node {
                faults::maybe_crash_in_write(process.machine);
            }
            let bytes = machine.disk.borrow().moved_bytes.get().saturating_sub(before);
            machine.disk_rate.pay_for(bytes).await;
            hand_over();
        });
    }

    fn threads(&self) -> usize {
        1
    }

    fn random_u64(&self) -> u64 {
        random(|random| random.u64(..))
    }

    /// The wall clock jumps about, except in a scripted fleet.
    fn unix_ms(&self) -> u64 {
        match world().machines.last().map(|machine| &machine.job) {
            Some(crate::world::Job::Scripted) => (1 << 40) + crate::world::now().as_millis() as u64,
            _ => random(|random| random.u64(..1 << 42)),
        }
    }

    fn variable(&self, _: &str) -> Option<String> {
        None
    }

    fn name(&self) -> String {
        format!("machine-{}", self.0.machine)
    }

    fn host_id(&self) -> Result<String> {
        let world = world();
        let machine = world.machines.get(self.0.machine);
        machine.map(|machine| machine.host.clone()).ok_or_else(|| Error::invalid("it has no machine"))
    }

    fn globals(&self) -> &Globals {
        &self.0.globals
    }
}
