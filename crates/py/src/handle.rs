//! A Python object's way to a Rust one, which may be closed from any thread or inherited by a fork.

use std::{
    mem::ManuallyDrop,
    sync::{Arc, Weak},
};

use pyo3::{exceptions::PySystemExit, prelude::*};
use reshard_client::Result;
use tokio_util::sync::CancellationToken;

use crate::{
    error::{invalid, raise},
    process::Process,
    wait::wait,
};

/// A task owns the value until the handle or one of its ancestors is closed. So a forked child, which has
/// no tasks, never runs the value's destructor on sockets that it shares with its parent.
pub struct Handle<T> {
    /// Such as "reader".
    noun: &'static str,
    pub process: &'static Process,
    value: Weak<T>,
    /// Dropping a token takes a lock, which a forked child must not.
    closed: ManuallyDrop<CancellationToken>,
}

impl<T: Send + Sync + 'static> Handle<T> {
    /// A handle that only an exit closes from above.
    pub fn new(noun: &'static str, process: &'static Process, value: T) -> Self {
        Self::until(process.exiting.child_token(), noun, process, value)
    }

    /// A handle that an exit closes only for other threads, so that it works in any exit handler. The exit doesn't wait for
    /// its value's end.
    pub fn lasting(noun: &'static str, process: &'static Process, value: T) -> Self {
        let (handle, own) = Self::with_owner(CancellationToken::new(), noun, process, value);
        process.control.spawn(own);
        handle
    }

    /// A handle that closes with this one.
    pub fn child<C: Send + Sync + 'static>(&self, noun: &'static str, value: C) -> Handle<C> {
        Handle::until(self.closed.child_token(), noun, self.process, value)
    }

    fn until(closed: CancellationToken, noun: &'static str, process: &'static Process, value: T) -> Self {
        let (handle, own) = Self::with_owner(closed, noun, process, value);
        process.goodbyes.spawn_on(own, process.control.handle());
        handle
    }

    fn with_owner(
        closed: CancellationToken,
        noun: &'static str,
        process: &'static Process,
        value: T,
    ) -> (Self, impl Future<Output = ()>) {
        let (owner, closing) = (Arc::new(value), closed.clone());
        let value = Arc::downgrade(&owner);
        let own = async move {
            closing.cancelled().await;
            drop(owner);
        };
        (Self { noun, process, value, closed: ManuallyDrop::new(closed) }, own)
    }

    pub fn get(&self) -> PyResult<Arc<T>> {
        if !self.process.is_current() {
            return Err(invalid(format!(
                "this {} was opened before a fork, and only works in the parent: call reshard.connect() again",
                self.noun
            )));
        }
        self.value.upgrade().filter(|_| !self.closed.is_cancelled()).ok_or_else(|| self.closed_error())
    }

    fn closed_error(&self) -> PyErr {
        if self.process.exiting.is_cancelled() {
            // A daemon thread ends without a traceback on this one.
            return PySystemExit::new_err("reshard has shut down, since the interpreter is exiting");
        }
        invalid(format!("this {} is closed", self.noun))
    }

    /// Waits for a call that moves few bytes.
    pub fn call<R: Send, F>(&self, py: Python<'_>, work: impl FnOnce(Arc<T>) -> F) -> PyResult<R>
    where
        F: Future<Output = Result<R>> + Send,
    {
        self.call_moving(py, 0, work)
    }

    /// Waits for a call whose tasks move about so many bytes. Closing the handle ends the wait.
    pub fn call_moving<R: Send, F>(
        &self,
        py: Python<'_>,
        bytes: u64,
        work: impl FnOnce(Arc<T>) -> F,
    ) -> PyResult<R>
    where
        F: Future<Output = Result<R>> + Send,
    {
        // Each future around this one doubles its size, which would take half a megabyte of the stack.
        let work = Box::pin(work(self.get()?));
        let runtime = self.process.runtime_for(py, bytes)?;
        wait(py, self.process, runtime, async {
            let outcome = tokio::select! {
                biased;
                outcome = self.closed.run_until_cancelled(work) => outcome,
                () = self.process.exiting.cancelled(), if !self.process.is_in_late_exit_handler() => None,
            };
            outcome.ok_or_else(|| self.closed_error())?.map_err(raise)
        })
    }

    pub fn close(&self) {
        if self.process.is_current() {
            self.closed.cancel();
        }
    }
}

impl<T> Drop for Handle<T> {
    fn drop(&mut self) {
        if self.process.is_current() {
            // SAFETY: the field isn't used again.
            unsafe { ManuallyDrop::take(&mut self.closed) }.cancel();
        }
    }
}
