//! Taking turns by name.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Semaphores by name, each of which exists while somebody holds or awaits it.
pub(super) struct Gates<K>(Mutex<BTreeMap<K, Weak<Semaphore>>>);

impl<K> Default for Gates<K> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord> Gates<K> {
    pub async fn enter(&self, name: K, permits: usize) -> OwnedSemaphorePermit {
        let gate = {
            let mut gates = self.0.lock();
            gates.retain(|_, gate| gate.strong_count() > 0);
            let gate =
                gates.get(&name).and_then(Weak::upgrade).unwrap_or_else(|| Semaphore::new(permits).into());
            gates.insert(name, Arc::downgrade(&gate));
            gate
        };
        gate.acquire_owned().await.expect("it is never closed")
    }
}
