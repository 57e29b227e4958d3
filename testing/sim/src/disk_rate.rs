//! A disk that takes time for its bytes.
//!
//! Blocking work runs at once in the simulation, so its task pays afterwards: the task's next piece of such work waits
//! until the disk has moved the bytes of the last. Tasks share the disk in slices.

use std::{
    cell::{Cell, RefCell},
    rc::{Rc, Weak},
    time::Duration,
};

use tokio::{sync::Mutex, task, time::sleep};

const SLICE_BYTES: u64 = 16 << 10;

#[derive(Default)]
pub struct DiskRate {
    pub bytes_per_s: Cell<Option<u64>>,
    turn: Mutex<()>,
    queues: RefCell<Vec<(task::Id, Weak<Mutex<()>>)>>,
}

impl DiskRate {
    /// The queue of the present task's blocking work, if the disk has a limit.
    pub fn queue(&self) -> Option<Rc<Mutex<()>>> {
        let (task, mut queues) = (self.bytes_per_s.get().and(task::try_id())?, self.queues.borrow_mut());
        queues.retain(|(_, queue)| queue.strong_count() > 0);
        queues.iter().find(|(id, _)| *id == task).and_then(|(_, queue)| queue.upgrade()).or_else(|| {
            let queue = Rc::default();
            queues.push((task, Rc::downgrade(&queue)));
            Some(queue)
        })
    }

    /// Takes as long as the disk needs for so many bytes, beside its other work.
    pub async fn pay_for(&self, bytes: u64) {
        let Some(rate) = self.bytes_per_s.get() else { return };
        for start in (0..bytes).step_by(SLICE_BYTES as usize) {
            let _turn = self.turn.lock().await;
            sleep(Duration::from_secs_f64(SLICE_BYTES.min(bytes - start) as f64 / rate as f64)).await;
        }
    }
}
