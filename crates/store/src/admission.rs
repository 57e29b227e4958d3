//! Letting a few extents in at a time, so that they finish one after another and readers can start early.
//!
//! An extent is only announced once both its stores have it. So all stores take waiting extents in the same
//! order, by the writer's turn, and not in the order in which they happened to arrive.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{Notify, futures::Notified},
    time::Instant,
};

/// How many extents are read from the network at a time.
const ADMITTED: usize = 8;
/// Each later turn counts as arriving this much later. Nothing is put off for ever that way.
const DELAY_PER_TURN: Duration = Duration::from_millis(100);
/// Turns wrap around here.
const TURNS: u32 = 16;

type Place = (Instant, u64);

#[derive(Default)]
struct Queue {
    /// Each waiting extent's place, and whether it has been let in.
    places: BTreeMap<Place, bool>,
    admitted: usize,
    tickets: u64,
}

#[derive(Default)]
pub(super) struct Admission {
    queue: Mutex<Queue>,
    moved: Notify,
}

/// A place in the queue, and then a permit. Dropping it gives up either.
pub(super) struct Ticket<'a> {
    admission: &'a Admission,
    place: Place,
}

impl Admission {
    pub async fn enter(&self, turn: u32) -> Ticket<'_> {
        let ticket = {
            let mut queue = self.queue.lock();
            queue.tickets += 1;
            let place = (Instant::now() + DELAY_PER_TURN * (turn % TURNS), queue.tickets);
            queue.places.insert(place, false);
            self.admit(&mut queue);
            Ticket { admission: self, place }
        };
        while let Some(moved) = self.wait(ticket.place) {
            moved.await;
        }
        ticket
    }

    fn wait(&self, place: Place) -> Option<Notified<'_>> {
        let queue = self.queue.lock();
        (!queue.places[&place]).then(|| self.moved.notified())
    }

    fn admit(&self, queue: &mut Queue) {
        let room = ADMITTED - queue.admitted;
        for admitted in queue.places.values_mut().filter(|admitted| !**admitted).take(room) {
            *admitted = true;
            queue.admitted += 1;
            self.moved.notify_waiters();
        }
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let mut queue = self.admission.queue.lock();
        let was_admitted = queue.places.remove(&self.place) == Some(true);
        queue.admitted -= usize::from(was_admitted);
        self.admission.admit(&mut queue);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_free_permit_goes_to_the_earliest_turn_that_still_waits() {
        let admission = Admission::default();
        let mut inside: Vec<_> = (0..ADMITTED).map(|_| admission.enter(0).now_or_never().unwrap()).collect();
        let [mut late, mut early, mut gone] = [15, 1, 0].map(|turn| admission.enter(turn).boxed());
        assert!(
            [&mut late, &mut early, &mut gone].into_iter().all(|waiting| waiting.now_or_never().is_none())
        );
        drop(gone);
        inside.pop();
        assert!((&mut late).now_or_never().is_none());
        drop(early.now_or_never().unwrap());
        assert!(late.now_or_never().is_some());
    }
}
