//! Letting a few extents in at a time, so that they finish one after another and readers can start early.
//!
//! An extent is only announced once both its stores have it. So all stores take waiting extents in the same
//! order, by the writer's turn, and not in the order in which they happened to arrive.
//!
//! A writer may be paused while it is let in, and keeps its place and its memory until the store gives up on it. So
//! each writer group has places of its own, and may take only half of the memory that the other groups have left.
//!
//! A trainer host's link carries second copies, and the extents that owners take. It is shared by the number of flows, and
//! the owners' bytes have two more hops to go. So large extents come two at a time while that matters. See
//! `journal/first-version.md`.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{Notify, futures::Notified},
    time::Instant,
};

/// How many of one writer group's extents are read from the network at a time.
const ADMITTED: usize = 8;
/// How many of them may be extents that give way.
const ADMITTED_GIVING_WAY: usize = 2;
/// A flow that is this fast may be limited by its core, and not by the link.
const FAST_BYTES_PER_S: f64 = 400e6;
/// An owner's request counts for as long as so many extents take to come.
const OWNER_COUNTS_FOR_READS: u32 = 4;
/// Each later turn counts as arriving this much later. Nothing is put off for ever that way.
const DELAY_PER_TURN: Duration = Duration::from_millis(100);
/// Turns wrap around here.
const TURNS: u32 = 16;

type Place = (Instant, u64);

/// An extent or a delta that a writer wants to send.
#[derive(Clone, Copy)]
pub(super) struct Transfer {
    pub group: u64,
    pub turn: u32,
    pub bytes: u64,
    /// The host's own writers don't use the link, and need no place on it.
    pub is_on_the_link: bool,
    /// Whether it is so long, and its writer so near, that two such fill a slow link.
    pub may_give_way: bool,
}

/// What one group has been let in with.
#[derive(Clone, Copy, Default, PartialEq)]
struct Inside {
    on_the_link: usize,
    bytes: u64,
}

#[derive(Default)]
struct Queue {
    waiting: BTreeMap<Place, Transfer>,
    inside: BTreeMap<u64, Inside>,
    inside_bytes: u64,
    tickets: u64,
    /// Whether the last extent that may give way had no cause to. None has come at first, and all places would fill at once.
    is_unhindered: bool,
}

pub(super) struct Admission {
    memory_bytes: u64,
    queue: Mutex<Queue>,
    moved: Notify,
}

/// A place in the queue, and then a permit. Dropping it gives up either.
pub(super) struct Ticket<'a> {
    admission: &'a Admission,
    place: Place,
    transfer: Transfer,
}

impl Admission {
    /// For a store with this much memory.
    pub fn new(memory_bytes: u64) -> Self {
        Self { memory_bytes, queue: Mutex::default(), moved: Notify::new() }
    }

    pub async fn enter(&self, transfer: Transfer) -> Ticket<'_> {
        let ticket = {
            let mut queue = self.queue.lock();
            queue.tickets += 1;
            let place = (Instant::now() + DELAY_PER_TURN * (transfer.turn % TURNS), queue.tickets);
            queue.waiting.insert(place, transfer);
            self.admit(&mut queue);
            Ticket { admission: self, place, transfer }
        };
        while let Some(moved) = self.wait(ticket.place) {
            moved.await;
        }
        ticket
    }

    fn wait(&self, place: Place) -> Option<Notified<'_>> {
        self.queue.lock().waiting.contains_key(&place).then(|| self.moved.notified())
    }

    fn admit(&self, Queue { waiting, inside, inside_bytes, is_unhindered, .. }: &mut Queue) {
        let before = waiting.len();
        waiting.retain(|_, transfer| {
            let own = inside.entry(transfer.group).or_default();
            let allowed_bytes = self.memory_bytes.saturating_sub(*inside_bytes - own.bytes) / 2;
            let fits = own.bytes == 0 || own.bytes + transfer.bytes <= allowed_bytes;
            let places =
                if transfer.may_give_way && !*is_unhindered { ADMITTED_GIVING_WAY } else { ADMITTED };
            if !fits || transfer.is_on_the_link && own.on_the_link >= places {
                return true;
            }
            own.on_the_link += usize::from(transfer.is_on_the_link);
            own.bytes += transfer.bytes;
            *inside_bytes += transfer.bytes;
            false
        });
        inside.retain(|_, own| *own != Inside::default());
        if waiting.len() < before {
            self.moved.notify_waiters();
        }
    }
}

impl Ticket<'_> {
    /// Notes that its bytes have come in this time, and how long ago an owner last asked for an extent.
    pub fn note_read(&self, took: Duration, since_owner: Option<Duration>) {
        if self.transfer.may_give_way {
            let is_fast = self.transfer.bytes as f64 >= FAST_BYTES_PER_S * took.as_secs_f64();
            let has_owners = since_owner.is_some_and(|since| since < OWNER_COUNTS_FOR_READS * took);
            self.admission.queue.lock().is_unhindered = is_fast || !has_owners;
        }
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let mut queue = self.admission.queue.lock();
        if queue.waiting.remove(&self.place).is_none() {
            queue.inside_bytes -= self.transfer.bytes;
            let own = queue.inside.entry(self.transfer.group).or_default();
            own.on_the_link -= usize::from(self.transfer.is_on_the_link);
            own.bytes -= self.transfer.bytes;
        }
        self.admission.admit(&mut queue);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn transfer(group: u64, turn: u32) -> Transfer {
        Transfer { group, turn, bytes: 10, is_on_the_link: true, may_give_way: false }
    }

    /// As many as are let in at once.
    fn fill(admission: &Admission, transfer: Transfer) -> Vec<Ticket<'_>> {
        std::iter::from_fn(|| admission.enter(transfer).now_or_never()).collect()
    }

    #[test]
    fn a_free_permit_goes_to_the_earliest_turn_that_still_waits() {
        let admission = Admission::new(u64::MAX);
        let mut inside = fill(&admission, transfer(1, 0));
        let [mut late, mut early, mut gone] =
            [15, 1, 0].map(|turn| admission.enter(transfer(1, turn)).boxed());
        assert!(
            [&mut late, &mut early, &mut gone].into_iter().all(|waiting| waiting.now_or_never().is_none())
        );
        drop(gone);
        inside.pop();
        assert!((&mut late).now_or_never().is_none());
        drop(early.now_or_never().unwrap());
        assert!(late.now_or_never().is_some());
    }

    #[test]
    fn large_extents_give_way_at_first_and_while_owners_share_a_slow_link() {
        let (admission, ms) = (Admission::new(u64::MAX), Duration::from_millis);
        let large = Transfer { bytes: 32 << 20, may_give_way: true, ..transfer(1, 0) };
        let reads =
            [(500, None), (500, Some(100)), (20, Some(1)), (500, Some(1000)), (500, Some(9000)), (0, None)];
        let places = reads.map(|(took, since_owner)| {
            let inside = fill(&admission, large);
            inside[0].note_read(ms(took), since_owner.map(ms));
            inside.len()
        });
        assert_eq!(places, [2, ADMITTED, 2, ADMITTED, 2, ADMITTED]);
    }

    #[test]
    fn groups_that_never_finish_leave_places_and_memory_to_the_next() {
        let admission = Admission::new(400);
        let local = Transfer { is_on_the_link: false, ..transfer(1, 0) };
        let stuck = [local, transfer(2, 0), transfer(3, 0), transfer(4, 0)].map(|it| fill(&admission, it));
        assert_eq!(stuck.each_ref().map(Vec::len), [20, ADMITTED, 6, 3]);
    }
}
