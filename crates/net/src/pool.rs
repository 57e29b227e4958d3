use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Address, Connection, Lane};

/// Idle connections kept for one address and lane.
const MAX_IDLE_PER_PEER: usize = 32;
/// Longer than the time between two syncs, so that a sync needs no handshakes.
const MAX_IDLE_AGE: Duration = Duration::from_secs(300);
/// How often a returning connection sweeps out the old ones of all peers.
const SWEEP_EVERY: Duration = Duration::from_secs(30);

/// Idle connections. They are registered with no runtime, so any runtime can take one.
#[derive(Default)]
pub(crate) struct ConnectionPool(Mutex<Shelves>);

#[derive(Default)]
struct Shelves {
    /// Oldest first.
    by_peer: BTreeMap<(Address, Lane), VecDeque<Idle>>,
    swept: Option<Instant>,
}

struct Idle {
    connection: Connection,
    since: Instant,
}

impl Idle {
    fn is_fresh(&self) -> bool {
        self.since.elapsed() < MAX_IDLE_AGE
    }
}

impl ConnectionPool {
    /// The live connection that was used last, whose congestion window is the likeliest to be open.
    pub fn take(&self, address: &Address, lane: Lane) -> Option<Connection> {
        let key = (address.clone(), lane);
        loop {
            let mut idle = self.0.lock().by_peer.get_mut(&key)?.pop_back()?;
            if idle.is_fresh() && idle.connection.is_reusable() {
                return Some(idle.connection);
            }
        }
    }

    pub fn put(&self, connection: Connection) {
        let now = Instant::now();
        let mut shelves = self.0.lock();
        if shelves.swept.is_none_or(|swept| now - swept >= SWEEP_EVERY) {
            shelves.swept = Some(now);
            shelves.by_peer.retain(|_, shelf| {
                shelf.retain(Idle::is_fresh);
                !shelf.is_empty()
            });
        }
        let shelf = shelves.by_peer.entry((connection.peer().clone(), connection.lane())).or_default();
        if shelf.len() == MAX_IDLE_PER_PEER {
            shelf.pop_front();
        }
        shelf.push_back(Idle { connection, since: now });
    }
}
