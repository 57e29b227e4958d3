//! The few things, named by their hashes, that were used last.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use reshard_base::{Hash, Result};
use tokio::sync::OnceCell;

/// Keeps the `KEPT` values that were asked for last.
pub struct Recent<T, const KEPT: usize>(Mutex<VecDeque<(Hash, Arc<OnceCell<T>>)>>);

impl<T, const KEPT: usize> Default for Recent<T, KEPT> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone, const KEPT: usize> Recent<T, KEPT> {
    /// The value, if it is kept.
    pub fn get(&self, hash: Hash) -> Option<T> {
        self.0.lock().iter().find(|(known, _)| *known == hash)?.1.get().cloned()
    }

    /// Keeps a value.
    pub fn insert(&self, hash: Hash, value: T) {
        _ = self.cell(hash).set(value);
    }

    /// The value, from `fetch` unless it is kept. Callers that come together share one fetch.
    pub async fn get_or_fetch(&self, hash: Hash, fetch: impl Future<Output = Result<T>>) -> Result<T> {
        self.cell(hash).get_or_try_init(|| fetch).await.cloned()
    }

    fn cell(&self, hash: Hash) -> Arc<OnceCell<T>> {
        let mut cells = self.0.lock();
        let known = cells.iter().position(|(known, _)| *known == hash).and_then(|at| cells.remove(at));
        cells.push_front(known.unwrap_or((hash, Arc::default())));
        cells.truncate(KEPT);
        cells[0].1.clone()
    }
}
