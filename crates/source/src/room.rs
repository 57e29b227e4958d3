//! The memory of parcels that have been copied for an asker, from before they are made until they have left. See
//! `journal/room-for-parcels.md`.
//!
//! Nothing that has room waits for more, so every wait ends as the link takes bytes. Half of a room is for askers' first
//! parcels, one each, and no host gets over a quarter of that or half of the rest. So it takes several slow hosts to hold up a
//! quick one.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use reshard_net::{Address, Load};
use reshard_wire::PublishId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::parcel::MAX_SHARING_BYTES;

/// The size of each of the three rooms for large models.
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
    /// Whole pieces for a reader that has no base, for which no sync must wait.
    Loaded,
}

impl Making {
    /// That of whole pieces, for a reader that has this base.
    pub fn of_pieces(base: Option<PublishId>) -> Self {
        base.map_or(Self::Loaded, |_| Self::Read)
    }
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

/// What one asker, or one host, may have of a room: of the half for first parcels, and of the rest.
#[derive(Clone)]
struct Allowance {
    first: Arc<Semaphore>,
    more: Arc<Semaphore>,
}

/// One asker's way into a room.
struct Door {
    room: Arc<Room>,
    /// Its first parcel counts as one, and the others by their bytes.
    own: Allowance,
    /// In bytes.
    host: Allowance,
}

impl Door {
    /// `host` is that of the host's other askers.
    fn to(room: &Arc<Room>, host: Option<&Self>) -> Self {
        let allow = |first: u32| Allowance {
            first: Semaphore::new(first as usize).into(),
            more: Semaphore::new(room.quarter as usize).into(),
        };
        let host = host.map_or_else(|| allow(room.quarter / 2), |it| it.host.clone());
        Self { room: room.clone(), own: allow(1), host }
    }

    async fn take(&self, bytes: u64) -> Taken {
        let (Self { room, own, host }, bytes) = (self, bytes.min(self.room.quarter.into()) as u32);
        let in_turn = async |counts: [(&Arc<Semaphore>, u32); 3]| {
            let mut permits = Vec::with_capacity(counts.len());
            for (semaphore, count) in counts {
                permits.push(semaphore.clone().acquire_many_owned(count).await.expect("it is never closed"));
            }
            Taken { room: room.clone(), hosts_firsts: host.first.clone(), _permits: permits }
        };
        tokio::select! {
            biased;
            taken = in_turn([(&own.more, bytes), (&host.more, bytes), (&room.for_more, bytes)]) => taken,
            taken = in_turn([(&own.first, 1), (&host.first, bytes.min(room.quarter / 2)), (&room.for_firsts, bytes)]) => taken,
        }
    }
}

/// Counts a parcel's memory until it is dropped.
pub struct Taken {
    room: Arc<Room>,
    hosts_firsts: Arc<Semaphore>,
    _permits: Vec<OwnedSemaphorePermit>,
}

impl Taken {
    /// Whether so many askers have room that the next may find none, on any host or on this one.
    pub(crate) fn is_scarce(&self) -> bool {
        let quarter = self.room.quarter as usize;
        self.room.for_firsts.available_permits() < quarter
            || self.hosts_firsts.available_permits() < quarter / 4
    }
}

/// One asker's share of a source's memory, for all its calls on one connection.
pub struct Share {
    packed: Door,
    read: Door,
    loaded: Door,
}

impl Share {
    /// Waits for the memory of one parcel. Short ones take none, since a call has only a few at a time.
    pub async fn take(&self, making: Making, bytes: u64) -> Option<Taken> {
        let door = match making {
            _ if bytes <= MAX_SHARING_BYTES => return None,
            Making::Packed => &self.packed,
            Making::Read => &self.read,
            Making::Loaded => &self.loaded,
        };
        Some(Box::pin(door.take(bytes)).await)
    }
}

pub(crate) struct Rooms {
    packed: Arc<Room>,
    read: Arc<Room>,
    loaded: Arc<Room>,
    small: Arc<Room>,
    /// By whether its model is large, by host and by asker.
    shares: Mutex<BTreeMap<(bool, String, String), Weak<Share>>>,
}

impl Default for Rooms {
    fn default() -> Self {
        let [packed, read, loaded] = [LARGE_ROOM_BYTES; 3].map(Room::new);
        Self { packed, read, loaded, small: Room::new(SMALL_ROOM_BYTES), shares: Mutex::default() }
    }
}

impl Rooms {
    /// Askers on this machine share no link, so each counts as a host.
    pub fn share(&self, asker: &Address, is_loopback: bool, model_bytes: u64) -> Arc<Share> {
        let (is_large, asker, mut shares) =
            (Load::whole(model_bytes).is_large(), asker.to_string(), self.shares.lock());
        let host = asker.rsplit_once(':').filter(|_| !is_loopback).map_or(&*asker, |it| it.0).to_owned();
        let (first, key) = ((is_large, host.clone(), String::new()), (is_large, host, asker));
        if let Some(share) = shares.get(&key).and_then(Weak::upgrade) {
            return share;
        }
        let on_host = shares.range(first..).take_while(|(it, _)| it.0 == key.0 && it.1 == key.1);
        let neighbour = on_host.filter_map(|(_, share)| share.upgrade()).next();
        let door = |room, of: fn(&Share) -> &Door| {
            Door::to(if is_large { room } else { &self.small }, neighbour.as_deref().map(of))
        };
        let share = Arc::new(Share {
            packed: door(&self.packed, |it| &it.packed),
            read: door(&self.read, |it| &it.read),
            loaded: door(&self.loaded, |it| &it.loaded),
        });
        shares.insert(key, Arc::downgrade(&share));
        share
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
        rooms.share(&Address::Tcp(format!("host{asker}:1")), false, model_bytes)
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

    #[test]
    fn slow_hosts_with_many_loaders_leave_room_for_another_host_and_all_of_it_for_syncs() {
        let (rooms, piece) = (Rooms::default(), 32 << 20);
        let address = |asker: u32| Address::Tcp(format!("slow{}:{asker}", asker % 3));
        let shares = Vec::from_iter((0..24).map(|asker| rooms.share(&address(asker), false, LARGE)));
        let _stuck = Vec::from_iter(shares.iter().map(|it| hoard(it, Making::Loaded, piece)));
        let healthy = share(&rooms, 0, LARGE);
        assert_eq!(hoard(&healthy, Making::Loaded, piece).len(), 1);
        assert_eq!(hoard(&healthy, Making::Read, piece).len(), 3);
    }

    #[test]
    fn room_is_scarce_once_a_host_has_used_up_its_first_parcels() {
        let share = share(&Rooms::default(), 0, LARGE);
        assert!(!hoard(&share, Making::Packed, PARCEL)[0].is_scarce());
        assert!(hoard(&share, Making::Read, 32 << 20)[0].is_scarce());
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
