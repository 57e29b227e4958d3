//! What it costs when chains must leave a trainer's store, on links as tight as the real job's.

use std::time::Duration;

use futures::future::join;
use reshard_base::timing::STORE_LOST_AFTER;
use tokio::time::sleep;

use super::{Fleet, Plan, TIMEOUT, open_writers};
use crate::{
    faults,
    judge::saving::machine_of,
    node, run_fleet,
    world::{note, now, world},
};

/// The store that is away. It doesn't vote.
const AWAY: usize = 3;
const SHARE: f64 = 0.02;

/// A story about such a store. The tests in `tests/absences.rs` say what each shows.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "see above")]
pub enum Outage {
    ThenARelaunch,
    ThenSyncs,
    Drain,
}

impl Outage {
    /// # Panics
    ///
    /// If it costs too much.
    pub fn play(self, seed: u64) {
        // A trainer host's part of the model takes 13 s on its link.
        let mut plan = Plan { shape: [4096, 1024], link_bytes_per_s: Some(160_000), ..Plan::default() };
        // Without a reader host the world counts as a random one, in which some clients have deltas turned off.
        plan.add_hosts(None, 1, 1);
        run_fleet(plan, seed, async move |fleet| {
            for share in [1.0, SHARE] {
                fleet.publish(share).await;
            }
            match self {
                Self::ThenARelaunch => fleet.relaunch_after_an_outage().await,
                Self::ThenSyncs => fleet.regain_chains().await,
                Self::Drain => fleet.sync_beside_a_drain().await,
            }
        });
    }
}

impl Fleet {
    /// The store returns soon after the leader has given up on it.
    async fn outage(&self) {
        faults::crash(AWAY, false);
        join(self.publish(SHARE), sleep(STORE_LOST_AFTER + Duration::from_secs(5))).await;
        assert!(self.away_from_home() >= 16, "repair has moved only {}", self.away_from_home());
    }

    async fn relaunch_after_an_outage(&self) {
        self.outage().await;
        node::start(AWAY);
        sleep(Duration::from_secs(1)).await;
        self.take_received();
        self.writers.lock().await.clear();
        *self.writers.lock().await = open_writers(&self.plan, 2).await;
        let (took, received) = (self.publish(SHARE).await, self.take_received());
        note("relaunched", (took, received));
        assert!(took < Duration::from_secs(3) && received < 0.15, "{took:?}, {received}");
    }

    /// Retention has deleted every version that the store had.
    async fn regain_chains(&self) {
        self.admin.configure(Self::MODEL, Some(1), None, None, TIMEOUT).await.expect("all is well");
        self.outage().await;
        sleep(STORE_LOST_AFTER).await;
        self.take_received();
        node::start(AWAY);
        let back = now();
        while self.away_from_home() > 0 {
            self.publish(SHARE).await;
            assert!(now() - back < Duration::from_secs(15), "{} chains stay away", self.away_from_home());
        }
        let received = self.take_received();
        note("regained", (now() - back, received));
        assert!(received < 0.6, "it has received {received} times its host's part");
    }

    async fn sync_beside_a_drain(&self) {
        let id = world().machines[AWAY].disk.borrow().id;
        self.admin.drain(id, TIMEOUT).await.expect("three stores are left");
        sleep(Duration::from_secs(1)).await;
        while world().log.borrow().catalog.extents().any(|(_, placed)| placed.holders.contains(&id)) {
            let took = self.publish(SHARE).await;
            note("synced beside a drain", took);
            assert!(
                took < Duration::from_secs(2) && self.newest() < 12,
                "version {} took {took:?}",
                self.newest()
            );
            sleep(Duration::from_secs(5)).await;
        }
    }

    /// How many extents of the newest version have no holder on their writer's host.
    fn away_from_home(&self) -> usize {
        let extents =
            world().log.borrow().catalog.models[Self::MODEL].versions[&self.newest()].extents.clone();
        let is_home = |index: usize, id| machine_of(id) == Some(index * self.plan.stores / extents.len());
        extents
            .iter()
            .enumerate()
            .filter(|(index, it)| !it.holders.iter().any(|id| is_home(*index, *id)))
            .count()
    }

    /// What the store's machine has received from the others since the last call, over its own part of the model.
    fn take_received(&self) -> f64 {
        let counts = world().geography.take_data_counts();
        let bytes: u64 = (0..AWAY).filter_map(|from| counts.get(&(from, AWAY))).sum();
        bytes as f64 * self.plan.stores as f64 / self.plan.model_bytes() as f64
    }
}
