//! What the writer, the stager and the store take from the process that runs them: tasks, threads, randomness and
//! surroundings. Their clock is the runtime's. The simulation gives each of its processes an environment of its own.

#![expect(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is the one way to them")]

use std::{
    any::Any,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{Arc, LazyLock},
    time::{Instant, SystemTime},
};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use reshard_base::{Error, Result};
use tokio::{
    runtime::Handle,
    sync::oneshot,
    task::{AbortHandle, JoinHandle, JoinSet},
};
use tokio_util::task::AbortOnDropHandle;

/// The values of which a process has one, each of its own type.
pub type Globals = Mutex<Vec<Arc<dyn Any + Send + Sync>>>;

/// Work that may block. It gives the step that hands its result over.
pub type BlockingWork = Box<dyn FnOnce() -> Box<dyn FnOnce()> + Send>;

/// The process behind an [`Environment`].
pub trait Process: Send + Sync {
    /// Runs a task to its end. It may hold the task up, or drop it and never return.
    fn supervise<'a>(&self, task: BoxFuture<'a, ()>) -> BoxFuture<'a, ()>;
    /// Starts work that may block.
    fn start_blocking(&self, runtime: &Handle, work: BlockingWork);
    /// See [`Environment::threads`].
    fn threads(&self) -> usize;
    /// See [`Environment::random_u64`].
    fn random_u64(&self) -> u64;
    /// See [`Environment::unix_ms`].
    fn unix_ms(&self) -> u64;
    /// See [`Environment::wall_clock_lead_ms`].
    fn wall_clock_lead_ms(&self) -> i64 {
        0
    }
    /// See [`Environment::variable`].
    fn variable(&self, name: &str) -> Option<String>;
    /// See [`Environment::host_id`].
    fn host_id(&self) -> Result<String>;
    /// See [`Environment::name`].
    fn name(&self) -> String;
    /// See [`Environment::global`].
    fn globals(&self) -> &Globals;
}

/// A process and the runtime of its tasks. It can be used from any thread.
#[derive(Clone)]
pub struct Environment {
    process: Arc<dyn Process>,
    runtime: Handle,
}

impl Environment {
    /// The operating system's process, with the caller's runtime.
    pub fn real() -> Self {
        Self::new(Arc::new(RealProcess))
    }

    /// Any process, with the caller's runtime.
    pub fn new(process: Arc<dyn Process>) -> Self {
        Self { process, runtime: Handle::current() }
    }

    /// The same process, with the caller's runtime.
    pub fn here(&self) -> Self {
        Self::new(self.process.clone())
    }

    /// Starts a task.
    pub fn spawn<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        self.runtime.spawn(supervised(self.process.clone(), task))
    }

    /// Fails if the runtime has shut down, and so drops every task that it is given.
    pub fn check_running(&self) -> Result<()> {
        if AbortOnDropHandle::new(self.runtime.spawn(std::future::pending::<()>())).is_finished() {
            return Err(Error::invalid(
                "the Tokio runtime that this store was connected on has ended, so nothing could keep a hold or finish a \
                 transfer; connect again, on a runtime that lasts as long as the store",
            ));
        }
        Ok(())
    }

    /// Starts a task that belongs to `set`.
    pub fn spawn_in<T: Send + 'static>(
        &self,
        set: &mut JoinSet<T>,
        task: impl Future<Output = T> + Send + 'static,
    ) -> AbortHandle {
        set.spawn_on(supervised(self.process.clone(), task), &self.runtime)
    }

    /// Starts `work` at once on a thread that may block. It runs to its end even if the future is dropped.
    pub fn blocking<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = T> + Send + use<T, F> {
        let (sender, receiver) = oneshot::channel();
        let work = move || -> Box<dyn FnOnce()> {
            let result = catch_unwind(AssertUnwindSafe(work));
            Box::new(move || _ = sender.send(result))
        };
        self.process.start_blocking(&self.runtime, Box::new(work));
        async {
            match receiver.await {
                Ok(result) => result.unwrap_or_else(|panic| resume_unwind(panic)),
                // The process is exiting.
                Err(_) => std::future::pending().await,
            }
        }
    }

    /// The most threads that one piece of computing may use, the caller's included.
    pub fn threads(&self) -> usize {
        self.process.threads()
    }

    /// A random number.
    pub fn random_u64(&self) -> u64 {
        self.process.random_u64()
    }

    /// The wall clock, which is only for showing to people.
    pub fn unix_ms(&self) -> u64 {
        self.process.unix_ms()
    }

    /// How far the wall clock is ahead of the runtime's. That grows by the time for which the machine was suspended.
    pub fn wall_clock_lead_ms(&self) -> i64 {
        self.process.wall_clock_lead_ms()
    }

    /// An environment variable that is set and not empty.
    pub fn variable(&self, name: &str) -> Option<String> {
        self.process.variable(name).filter(|value| !value.is_empty())
    }

    /// The name of the machine.
    pub fn host_id(&self) -> Result<String> {
        self.process.host_id()
    }

    /// The process's name for people: the host's name and the process's id.
    pub fn name(&self) -> String {
        self.process.name()
    }

    /// The process's one value of this type. It stands in for a `static`, which simulated processes would share.
    pub fn global<T: Default + Send + Sync + 'static>(&self) -> Arc<T> {
        let mut globals = self.process.globals().lock();
        if let Some(value) = globals.iter().find_map(|value| value.clone().downcast().ok()) {
            return value;
        }
        let value = Arc::<T>::default();
        globals.push(value.clone());
        value
    }
}

async fn supervised<T: Send>(process: Arc<dyn Process>, task: impl Future<Output = T> + Send) -> T {
    let mut output = None;
    process.supervise(Box::pin(async { output = Some(task.await) })).await;
    output.expect("supervision returns only once the task has")
}

struct RealProcess;

impl Process for RealProcess {
    fn supervise<'a>(&self, task: BoxFuture<'a, ()>) -> BoxFuture<'a, ()> {
        task
    }

    fn start_blocking(&self, runtime: &Handle, work: BlockingWork) {
        runtime.spawn_blocking(|| work()());
    }

    fn threads(&self) -> usize {
        std::thread::available_parallelism().map_or(1, usize::from)
    }

    fn random_u64(&self) -> u64 {
        reshard_base::random_u64()
    }

    fn unix_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
    }

    fn wall_clock_lead_ms(&self) -> i64 {
        static BEGAN: LazyLock<Instant> = LazyLock::new(Instant::now);
        self.unix_ms() as i64 - BEGAN.elapsed().as_millis() as i64
    }

    fn variable(&self, name: &str) -> Option<String> {
        std::env::var(name).ok()
    }

    fn host_id(&self) -> Result<String> {
        reshard_net::default_host_id()
    }

    fn name(&self) -> String {
        format!("{}:{}", reshard_net::host_name(), std::process::id())
    }

    fn globals(&self) -> &Globals {
        static GLOBALS: reshard_net::PerProcess<Globals> = reshard_net::PerProcess::unmade();
        GLOBALS.get()
    }
}
