//! Holding a delta back until the stores have the origin that it is to be put on.

use std::collections::BTreeMap;

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, FusedFuture},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;

use super::StoringOrigin;
use crate::writer::packed::{Difference, Packed};

/// Stands between the comparison and the upload, which it gives each extent by calling `ready`.
pub(in crate::writer) struct Sluice<Ready> {
    ready: Ready,
    expected: Mutex<BTreeMap<u32, StoringOrigin>>,
    held: Mutex<BTreeMap<u32, Packed>>,
    /// Each gives the index of a held extent that may go.
    storing: Mutex<FuturesUnordered<BoxFuture<'static, u32>>>,
}

impl<Ready: Fn(Packed)> Sluice<Ready> {
    pub fn new(ready: Ready) -> Self {
        Self { ready, expected: Mutex::default(), held: Mutex::default(), storing: Mutex::default() }
    }

    pub fn expect(&mut self, index: u32, storing: StoringOrigin) {
        self.expected.get_mut().insert(index, storing);
    }

    /// An extent that has no delta goes at once, and its origin is given up.
    pub fn pass(&self, packed: Packed) {
        let (index, storing) = (packed.index, self.expected.lock().remove(&packed.index));
        match storing.filter(|_| matches!(packed.difference, Difference::Delta { .. })) {
            Some(storing) => {
                self.held.lock().insert(index, packed);
                self.storing.lock().push(storing.map(move |_| index).boxed());
            }
            None => (self.ready)(packed),
        }
    }

    /// Waits until an extent may go, and lets it. It gives `false` at once if none is held.
    pub async fn release_one(&mut self) -> bool {
        let index = self.storing.get_mut().next().await;
        index.and_then(|index| self.held.get_mut().remove(&index)).map(&self.ready).is_some()
    }

    /// Lets every extent go. Those that are still held when `impatience` ends have no parent, and so go whole.
    pub async fn drain(mut self, mut impatience: impl FusedFuture + Unpin) {
        while !self.held.get_mut().is_empty() && !impatience.is_terminated() {
            tokio::select! {
                biased;
                _ = self.release_one() => {}
                _ = &mut impatience => {}
            }
        }
        self.held.into_inner().into_values().for_each(self.ready);
    }
}
