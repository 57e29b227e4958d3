//! The memory of parcels that have been copied for an asker, from before they are made until they have left. See
//! `journal/room-for-parcels.md`.
//!
//! Nothing that has room waits for more, so every wait ends as the link takes bytes. Half of a room is for askers' first
//! parcels, one each, and no asker gets over half of the rest. So it takes many slow askers to hold up a quick one.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use reshard_net::{Address, Load};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::parcel::MAX_SHARING_BYTES;

/// The size of each of the two rooms for large models.
const LARGE_ROOM_BYTES: u32 = 256 << 20;
/// That of the room for small models, which go first on the link too.
const SMALL_ROOM_BYTES: u32 = 64 << 20;

/// What a parcel is made of.
#[derive(Clone, Copy)]
pub enum Making {
    /// A short run of an extent that is in memory.
    Packed,
    /// Whatever may wait for a disk, or be as long as an extent. It holds up none of the former.
    Read,
}

struct Room {
    quarter: u32,
    for_firsts: Arc<Semaphore>,
    for_more: Arc<Semaphore>,
}

impl Room {
    fn new(bytes: u32) -> Arc<Self> {
        let half = || Semaphore::new(bytes as usize / 2).into();
        Arc::new(Self { quarter: bytes / 4, for_firsts: half(), for_more: half() })
    }
}

/// One asker's way into a room.
struct Door {
    room: Arc<Room>,
    first: Arc<Semaphore>,
    more: Arc<Semaphore>,
}

impl Door {
    fn to(room: &Arc<Room>) -> Self {
        let (first, more) = (Semaphore::new(1).into(), Semaphore::new(room.quarter as usize).into());
        Self { room: room.clone(), first, more }
    }

    async fn take(&self, bytes: u64) -> Taken {
        let bytes = bytes.min(self.room.quarter.into()) as u32;
        let both = async |own: &Arc<Semaphore>, count, common: &Arc<Semaphore>| {
            let own = own.clone().acquire_many_owned(count).await.expect("it is never closed");
            let common = common.clone().acquire_many_owned(bytes).await.expect("nor is this");
            Taken { room: self.room.clone(), _permits: [own, common] }
        };
        tokio::select! {
            biased;
            taken = both(&self.more, bytes, &self.room.for_more) => taken,
            taken = both(&self.first, 1, &self.room.for_firsts) => taken,
        }
    }
}

/// Counts a parcel's memory until it is dropped.
pub struct Taken {
    room: Arc<Room>,
    _permits: [OwnedSemaphorePermit; 2],
}

impl Taken {
    /// Whether so many askers have room that the next may find none.
    pub(crate) fn is_scarce(&self) -> bool {
        self.room.for_firsts.available_permits() < self.room.quarter as usize
    }
}

/// One asker's share of a source's memory, for all its calls on one connection.
pub struct Share {
    packed: Door,
    read: Door,
}

impl Share {
    /// Waits for the memory of one parcel. Short ones take none, since a call has only a few at a time.
    pub async fn take(&self, making: Making, bytes: u64) -> Option<Taken> {
        let door = match making {
            _ if bytes <= MAX_SHARING_BYTES => return None,
            Making::Packed => &self.packed,
            Making::Read => &self.read,
        };
        Some(Box::pin(door.take(bytes)).await)
    }
}

pub(crate) struct Rooms {
    packed: Arc<Room>,
    read: Arc<Room>,
    small: Arc<Room>,
    /// By asker, and by whether its model is large.
    shares: Mutex<BTreeMap<(Address, bool), Weak<Share>>>,
}

impl Default for Rooms {
    fn default() -> Self {
        let [packed, read, small] = [LARGE_ROOM_BYTES, LARGE_ROOM_BYTES, SMALL_ROOM_BYTES].map(Room::new);
        Self { packed, read, small, shares: Mutex::default() }
    }
}

impl Rooms {
    pub fn share(&self, asker: &Address, model_bytes: u64) -> Arc<Share> {
        let (is_large, mut shares) = (Load::whole(model_bytes).is_large(), self.shares.lock());
        let known = shares.entry((asker.clone(), is_large)).or_default();
        known.upgrade().unwrap_or_else(|| {
            let (packed, read) =
                if is_large { (&self.packed, &self.read) } else { (&self.small, &self.small) };
            let share = Arc::new(Share { packed: Door::to(packed), read: Door::to(read) });
            *known = Arc::downgrade(&share);
            share
        })
    }

    /// Forgets the askers that have no call.
    pub fn trim(&self) {
        self.shares.lock().retain(|_, share| share.strong_count() > 0);
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};

    use super::*;

    const LARGE: u64 = 1 << 30;
    const PARCEL: u64 = 4 << 20;

    fn share(rooms: &Rooms, asker: u32, model_bytes: u64) -> Arc<Share> {
        rooms.share(&Address::Tcp(format!("host:{asker}")), model_bytes)
    }

    /// All the room that it gets without waiting.
    fn hoard(share: &Share, making: Making, bytes: u64) -> Vec<Taken> {
        std::iter::from_fn(|| share.take(making, bytes).now_or_never().flatten()).collect()
    }

    #[test]
    fn any_number_of_askers_stay_within_the_room_and_leave_the_other_rooms_alone() {
        let rooms = Rooms::default();
        let shares = Vec::from_iter((0..512).map(|asker| share(&rooms, asker, LARGE)));
        let taken = Vec::from_iter(shares.iter().flat_map(|it| hoard(it, Making::Read, 32 << 20)));
        assert_eq!(taken.len() as u32 * (32 << 20), LARGE_ROOM_BYTES);
        assert!(!hoard(&shares[0], Making::Packed, PARCEL).is_empty());
        assert!(!hoard(&share(&rooms, 0, PARCEL), Making::Read, PARCEL).is_empty());
    }

    #[test]
    fn askers_that_take_nothing_leave_room_for_another() {
        let rooms = Rooms::default();
        let shares = Vec::from_iter((0..31).map(|asker| share(&rooms, asker, LARGE)));
        let stuck = Vec::from_iter(shares.iter().map(|it| hoard(it, Making::Packed, PARCEL)));
        assert_eq!([stuck[0].len(), stuck[1].len(), stuck[2].len()], [17, 17, 1]);
        assert!(stuck[0][0].is_scarce());
        assert!(hoard(&share(&rooms, 0, LARGE), Making::Packed, PARCEL).is_empty());
        assert_eq!(hoard(&share(&rooms, 99, LARGE), Making::Packed, PARCEL).len(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn every_parcel_gets_room_though_each_is_longer_than_all_of_it() {
        let rooms = Rooms::default();
        let send = async |order: u32| {
            let share = share(&rooms, order % 7, LARGE);
            let _taken = share.take(Making::Read, if order.is_multiple_of(3) { PARCEL } else { LARGE }).await;
            tokio::time::sleep(std::time::Duration::from_millis((order % 5).into())).await;
        };
        let all = tokio::time::timeout(std::time::Duration::from_secs(60), join_all((0..500).map(send)));
        assert!(all.await.is_ok());
    }
}
