//! The uncut extents that an owner has of one publish, and which of them make room for the next.
//!
//! An extent stays until most of those who were expected have taken their parts. So an owner takes extents no faster
//! than it passes them on, and a few slow askers, who find theirs gone and ask a store, don't hold up the rest.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use reshard_base::Hash;
use reshard_source::{Deltas, Resident};
use reshard_wire::{Located, Seal};
use tokio::time::Instant;

/// An extent may go once other hosts have taken this share of what they were expected to.
const TURNOUT: f64 = 0.8;
/// If none may go and nothing has been taken for this long, the oldest goes, and less is expected of the others.
const WAIT_FOR_ASKERS: Duration = Duration::from_secs(1);

/// One extent as it came.
#[derive(Clone)]
pub(super) enum Stocked {
    /// With the seals that they lead to, for their keeper.
    Deltas(Arc<Deltas>, Arc<[Seal]>),
    Whole(Resident),
}

/// How much of an extent its owner expects to be asked for.
#[derive(Clone, Copy, Default)]
pub(crate) struct Due {
    own_bytes: u64,
    /// In multiples of the extent.
    others: f64,
}

impl Due {
    pub fn new(own_bytes: u64, others: f32) -> Self {
        Self { own_bytes, others: others.into() }
    }
}

struct Kept {
    digest: Hash,
    uncut: Stocked,
    bytes: u64,
}

/// The bytes of an extent that are expected to be asked for, and that have been: by this host, and by others.
#[derive(Default)]
struct Account {
    due: [u64; 2],
    taken: [u64; 2],
}

pub(super) struct Shelves {
    room: u64,
    /// `None` stands for an extent that has been dropped.
    extents: BTreeMap<u32, Option<Kept>>,
    accounts: BTreeMap<u32, Account>,
    /// The extents that are here, oldest first, and their bytes.
    here: VecDeque<u32>,
    bytes: u64,
    turnout: f64,
    used: Instant,
}

impl Shelves {
    pub fn new(room: u64) -> Self {
        let (extents, accounts, here) = Default::default();
        Self { room, extents, accounts, here, bytes: 0, turnout: TURNOUT, used: Instant::now() }
    }

    pub fn expect(&mut self, extent: u32, len: u64, due: Due) {
        self.accounts.entry(extent).or_default().due = [due.own_bytes, (due.others * len as f64) as u64];
    }

    /// Whether the extent is here, or has been.
    pub fn has_had(&self, extent: u32) -> bool {
        self.extents.contains_key(&extent)
    }

    pub fn idle_for(&self) -> Duration {
        self.used.elapsed()
    }

    pub fn keep(&mut self, extent: &Located, uncut: Stocked, bytes: u64) {
        self.extents.insert(extent.index, Some(Kept { digest: extent.digest, uncut, bytes }));
        self.here.push_back(extent.index);
        (self.bytes, self.used) = (self.bytes + bytes, Instant::now());
    }

    /// An extent for an asker that takes `bytes` of it, unless it hasn't come, has gone, or is another state.
    pub fn take(&mut self, extent: &Located, bytes: u64, is_for_own_host: bool) -> Option<Stocked> {
        let kept = self.extents.get(&extent.index)?.as_ref().filter(|kept| kept.digest == extent.digest)?;
        self.accounts.entry(extent.index).or_default().taken[usize::from(!is_for_own_host)] += bytes;
        self.used = Instant::now();
        Some(kept.uncut.clone())
    }

    /// Whether there is room for any extent, whoever has asked for the others.
    pub fn is_roomy(&self) -> bool {
        self.bytes <= self.room / 2
    }

    /// Makes room for an extent that nobody waits for yet, and tells whether there is some. Those get half of the
    /// room, or they could keep out the very extents that are waited for.
    pub fn make_room_ahead(&mut self) -> bool {
        if self.is_roomy() {
            return true;
        }
        let waits = |extent: &&u32| {
            self.accounts.get(extent).is_none_or(|account| account.taken[1] < account.due[1].min(1))
        };
        let unasked = self.here.iter().filter(waits).filter_map(|extent| self.extents[extent].as_ref());
        unasked.map(|kept| kept.bytes).sum::<u64>() <= self.room / 2 && self.drop_served(self.room)
    }

    /// Makes room for an extent that an asker waits for, and tells whether there is some.
    pub fn make_room(&mut self) -> bool {
        while !self.drop_served(self.room) {
            if self.idle_for() < WAIT_FOR_ASKERS {
                return false;
            }
            let Account { due, taken } = self.accounts.entry(self.here[0]).or_default();
            if due[1] > 0 {
                self.turnout = self.turnout.min(TURNOUT * taken[1] as f64 / due[1] as f64);
            }
            self.drop_at(0);
        }
        true
    }

    /// Drops extents that have served while there are more bytes than `limit`, and tells whether that was enough.
    fn drop_served(&mut self, limit: u64) -> bool {
        while self.bytes > limit {
            let has_served = |extent: &u32| {
                self.accounts.get(extent).is_some_and(|Account { due, taken }| {
                    *taken != [0; 2] && taken[0] >= due[0] && taken[1] as f64 >= self.turnout * due[1] as f64
                })
            };
            let Some(place) = self.here.iter().position(has_served) else { return false };
            self.drop_at(place);
        }
        true
    }

    fn drop_at(&mut self, place: usize) {
        let extent = self.here.remove(place).expect("the caller has found it");
        self.bytes -= self.extents.insert(extent, None).flatten().expect("it was still here").bytes;
    }

    /// Tells whether the extent was still here.
    pub fn drop_extent(&mut self, extent: u32) -> bool {
        self.here.iter().position(|other| *other == extent).map(|place| self.drop_at(place)).is_some()
    }

    pub fn drop_all(&mut self) {
        self.extents.values_mut().for_each(|kept| *kept = None);
        self.here.clear();
        self.bytes = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn located(index: u32) -> Located {
        Located {
            index,
            digest: Hash::default(),
            sources: vec![Default::default(); 2].into(),
            is_delta: false,
        }
    }

    /// Three extents of 100 bytes, in room for two. This host wants all of each, and other hosts twice that.
    fn overfull() -> Shelves {
        let mut shelves = Shelves::new(200);
        for extent in 0..3 {
            shelves.expect(extent, 100, Due::new(100, 2.0));
            shelves.keep(
                &located(extent),
                Stocked::Deltas(Arc::new(Deltas::new(Vec::new())), Arc::default()),
                100,
            );
        }
        shelves
    }

    #[tokio::test(start_paused = true)]
    async fn an_extent_makes_room_once_its_owner_and_most_others_have_taken_it() {
        let mut shelves = overfull();
        shelves.take(&located(0), 200, false);
        shelves.take(&located(1), 100, true);
        shelves.take(&located(1), 150, false);
        assert!(!shelves.make_room());
        shelves.take(&located(1), 20, false);
        assert!(shelves.make_room());
        assert_eq!(
            [0, 1, 2].map(|extent| shelves.take(&located(extent), 0, false).is_some()),
            [true, false, true]
        );
        assert!(shelves.has_had(1));
    }

    #[tokio::test(start_paused = true)]
    async fn askers_that_never_come_are_waited_for_once() {
        let mut shelves = overfull();
        (0..3).for_each(|extent| drop(shelves.take(&located(extent), 100, true)));
        assert!(!shelves.make_room());
        tokio::time::advance(WAIT_FOR_ASKERS).await;
        assert!(shelves.make_room());
        shelves.keep(&located(3), Stocked::Deltas(Arc::new(Deltas::new(Vec::new())), Arc::default()), 100);
        assert!(shelves.make_room());
    }
}
