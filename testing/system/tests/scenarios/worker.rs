//! A reader that keeps its arrays from one version to the next, as a real worker does.

use reshard_client::{Reader, Result, Selector};

use crate::{
    common::{
        WAIT,
        tensors::{Model, assert_filled, cut, destinations, poisoned, shards},
    },
    rig::{MODEL, Rig},
};

pub struct Worker {
    pub reader: Reader,
    pub arrays: Vec<Vec<u8>>,
    view: Vec<(u64, u64)>,
}

impl Worker {
    pub async fn open(rig: &Rig, host: usize, like: &Model, view: &[(u64, u64)]) -> Self {
        let shards = shards(&cut(like, view));
        let arrays = poisoned(&shards);
        let reader = rig.client_on(host).await.reader(MODEL, shards, WAIT).await.unwrap();
        Self { reader, arrays, view: view.to_vec() }
    }

    /// Fetches, and checks the arrays if that succeeds.
    pub async fn fetch(&mut self, selector: Selector, expected: &Model) -> Result<u64> {
        let version = self.reader.fetch(selector, &mut destinations(&mut self.arrays), WAIT).await?;
        assert_filled(&self.arrays, &cut(expected, &self.view));
        Ok(version)
    }
}

/// Moves about one element in fifty of the matrix by one.
pub fn step(model: &mut Model, seed: u64) {
    let (mut random, bytes) = (fastrand::Rng::with_seed(seed), &mut model.get_mut("w").unwrap().bytes);
    for _ in 0..bytes.len() / 50 {
        let at = random.usize(..bytes.len());
        bytes[at] = bytes[at].wrapping_add(1);
    }
}
