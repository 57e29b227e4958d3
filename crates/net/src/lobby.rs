//! Where connections wait until they have proved a credential.
//!
//! Anyone who can reach a port can open connections and say nothing. So the lobby is small, and when it is full the
//! address that has the most connections in it loses its oldest. A stranger then crowds out only itself.

use std::{cmp::Reverse, collections::BTreeMap, net::IpAddr, sync::Arc};

use parking_lot::Mutex;
use reshard_base::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

/// Connections on a Unix socket have no address.
type Source = Option<IpAddr>;

/// How many evicted connections may still be open. Accepting waits for them beyond that, or it could outrun them.
const MAX_LEAVING: usize = 32;

/// The connections of one listener that nobody has vouched for.
pub struct Lobby {
    waiting: Mutex<Waiting>,
    leaving: Arc<Semaphore>,
}

#[derive(Default)]
struct Waiting {
    /// By their order of arrival. A connection that is sent a permit must leave.
    by_source: BTreeMap<Source, BTreeMap<u64, oneshot::Sender<OwnedSemaphorePermit>>>,
    count: usize,
    arrivals: u64,
}

impl Waiting {
    fn remove(&mut self, source: Source, arrival: u64) -> Option<oneshot::Sender<OwnedSemaphorePermit>> {
        let of_source = self.by_source.get_mut(&source)?;
        let notice = of_source.remove(&arrival)?;
        if of_source.is_empty() {
            self.by_source.remove(&source);
        }
        self.count -= 1;
        Some(notice)
    }

    fn evict(&mut self, leaving: OwnedSemaphorePermit) {
        let oldest = self
            .by_source
            .iter()
            .filter_map(|(source, all)| Some((all.len(), Reverse(*all.keys().next()?), *source)));
        if let Some((_, Reverse(arrival), source)) = oldest.max()
            && let Some(notice) = self.remove(source, arrival)
        {
            _ = notice.send(leaving);
        }
    }
}

impl Lobby {
    /// An empty one.
    pub fn new() -> Arc<Self> {
        Arc::new(Self { waiting: Mutex::default(), leaving: Arc::new(Semaphore::new(MAX_LEAVING)) })
    }

    /// Waits until another connection may be accepted. Cancel-safe.
    pub async fn door(self: &Arc<Self>) -> Door {
        let leaving = self.leaving.clone().acquire_owned().await.expect("it is never closed");
        Door { lobby: self.clone(), leaving }
    }
}

/// The way in for one connection.
pub struct Door {
    lobby: Arc<Lobby>,
    leaving: OwnedSemaphorePermit,
}

impl Door {
    /// Lets it in, and evicts another if more than `capacity` would be waiting.
    pub fn enter(self, source: Source, capacity: usize) -> Seat {
        let (notice, eviction) = oneshot::channel();
        let mut waiting = self.lobby.waiting.lock();
        if waiting.count >= capacity {
            waiting.evict(self.leaving);
        }
        let arrival = waiting.arrivals;
        waiting.by_source.entry(source).or_default().insert(arrival, notice);
        (waiting.arrivals, waiting.count) = (arrival + 1, waiting.count + 1);
        drop(waiting);
        Seat { lobby: self.lobby, source, arrival, eviction, leaving: None }
    }
}

/// One connection's place in a lobby, until this is dropped.
pub struct Seat {
    lobby: Arc<Lobby>,
    source: Source,
    arrival: u64,
    eviction: oneshot::Receiver<OwnedSemaphorePermit>,
    leaving: Option<OwnedSemaphorePermit>,
}

impl Seat {
    /// Drives `work` unless the connection is evicted. After a failure the connection must be closed.
    pub async fn unless_evicted<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            outcome = work => outcome,
            leaving = &mut self.eviction => {
                self.leaving = leaving.ok();
                Err(Error::unavailable("its address has too many connections that have proved no credential"))
            }
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.lobby.waiting.lock().remove(self.source, self.arrival);
    }
}

#[cfg(test)]
mod tests {
    use std::{future::pending, time::Duration};

    use tokio::time::timeout;

    use super::*;

    async fn is_evicted(seat: &mut Seat) -> bool {
        timeout(Duration::from_secs(1), seat.unless_evicted(pending::<Result<()>>())).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_evicts_only_its_own_and_cannot_outrun_those() {
        let (lobby, stranger) = (Lobby::new(), Some([127, 0, 0, 2].into()));
        let mut client = lobby.door().await.enter(Some([127, 0, 0, 1].into()), 4);
        let mut crowd = Vec::new();
        while let Ok(door) = timeout(Duration::from_secs(1), lobby.door()).await {
            crowd.push(door.enter(stranger, 4));
        }
        assert_eq!(crowd.len(), 3 + MAX_LEAVING);
        assert!(!is_evicted(&mut client).await);
        for (place, seat) in crowd.iter_mut().enumerate() {
            assert_eq!(is_evicted(seat).await, place < MAX_LEAVING);
        }
        crowd.remove(0);
        assert!(timeout(Duration::from_secs(1), lobby.door()).await.is_ok());
    }
}
