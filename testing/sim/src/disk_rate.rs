//! A disk that takes time for its bytes.
//!
//! Blocking work runs at once in the simulation, and its result is held back until the disk has moved its bytes. Pieces of
//! work share the disk in slices.

use std::{cell::Cell, time::Duration};

use tokio::{sync::Mutex, time::sleep};

const SLICE_BYTES: u64 = 16 << 10;

#[derive(Default)]
pub struct DiskRate {
    pub bytes_per_s: Cell<Option<u64>>,
    turn: Mutex<()>,
}

impl DiskRate {
    /// Takes as long as the disk needs for so many bytes, beside its other work.
    pub async fn pay_for(&self, bytes: u64) {
        let Some(rate) = self.bytes_per_s.get() else { return };
        for start in (0..bytes).step_by(SLICE_BYTES as usize) {
            let _turn = self.turn.lock().await;
            sleep(Duration::from_secs_f64(SLICE_BYTES.min(bytes - start) as f64 / rate as f64)).await;
        }
    }
}
