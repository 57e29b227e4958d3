//! An administrator's client that sits inside the cluster's network.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use reshard_base::{Error, Result};
use reshard_client::{ConnectOptions, Store, Url};
use tokio::{
    runtime::{Builder, Runtime},
    sync::OnceCell,
};
use tokio_util::task::AbortOnDropHandle;

use super::Namespace;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);

/// A thread's sockets belong to its namespace, so the client gets a thread of its own.
pub struct Probe {
    runtime: Option<Runtime>,
    store: Mutex<Arc<OnceCell<Store>>>,
}

impl Probe {
    pub fn new(namespace: Option<Namespace>) -> Result<Self> {
        let mut builder = Builder::new_multi_thread();
        if let Some(namespace) = namespace {
            builder
                .on_thread_start(move || namespace.enter().expect("whoever made a namespace can enter it"));
        }
        Ok(Self { runtime: Some(builder.worker_threads(1).enable_all().build()?), store: Mutex::default() })
    }

    /// Makes the next call connect afresh, with the URL that it is given.
    pub fn disconnect(&self) {
        *self.store.lock() = Arc::default();
    }

    pub async fn call<T, F>(&self, url: &Url, call: impl FnOnce(Store) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let connect = || {
            let options = ConnectOptions { url: Some(url.reveal()), no_node: true, ..Default::default() };
            self.run(Store::connect(options, CONNECT_TIMEOUT))
        };
        let store = self.store.lock().clone();
        self.run(call(store.get_or_try_init(connect).await?.clone())).await
    }

    async fn run<T: Send + 'static>(
        &self,
        task: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let runtime = self.runtime.as_ref().expect("the runtime lasts until the drop");
        AbortOnDropHandle::new(runtime.spawn(task))
            .await
            .map_err(|error| Error::unavailable(error.to_string()))?
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        // A plain drop would wait for the thread, which tokio forbids in asynchronous code.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
