//! What saving and compaction cost a trainer that goes on and on, and never waits for them.

use super::*;
use crate::run_fleet;

const STEP: Duration = Duration::from_secs(2);

fn plan() -> Plan {
    let mut plan = Plan { shape: [512, 1024], extent_bytes: 128 << 10, ..Plan::default() };
    plan.add_hosts(None, 1, 1);
    plan
}

fn median(times: &[Duration]) -> Duration {
    let mut times = times.to_vec();
    times.sort();
    times[times.len() / 2]
}

/// What a run showed after its first two versions.
#[derive(Debug, Default)]
struct Run {
    /// From each publish until the reader had it and the trainer knew of its commit.
    syncs: Vec<Duration>,
    was_paced: bool,
}

impl Run {
    /// Publishes every [`STEP`], or as soon after that as it can.
    async fn of(fleet: &Fleet, versions: usize, share: f64) -> Self {
        let mut run = Self::default();
        for _ in 0..versions {
            let began = now();
            join(fleet.read([0], Selector::After(fleet.newest())), fleet.publish(share)).await;
            run.syncs.push(now() - began);
            assert!(world().log.borrow().catalog.models[Fleet::MODEL].trail_share() < 1.0, "{run:?}");
            let status = fleet.admin.status(TIMEOUT).await.unwrap();
            run.was_paced |= status.unsaved.iter().any(|it| it.to_string().contains("disks can't save"));
            sleep(STEP.saturating_sub(now() - began)).await;
        }
        println!("{run:?}");
        run
    }

    fn worst(&self) -> Duration {
        self.syncs.iter().copied().max().unwrap()
    }
}

async fn warm_up(fleet: &Fleet, share: f64) {
    fleet.join([0]).await;
    fleet.sync(1.0, [0]).await;
    fleet.sync(share, [0]).await;
    sleep(Fleet::TRAINING_STEP).await;
}

/// Reading a store's share once takes this long.
fn slow_disks_down(fleet: &Fleet, pass: Duration) {
    let share_bytes = 2 * fleet.plan.model_bytes() / fleet.plan.stores as u64;
    let rate = (share_bytes as f64 / pass.as_secs_f64()) as u64;
    world().machines.iter().for_each(|machine| machine.disk_rate.bytes_per_s.set(Some(rate)));
}

#[test]
fn no_sync_stands_out_on_disks_that_are_slow_and_keep_up() {
    run_fleet(plan(), 0, async |fleet| {
        slow_disks_down(fleet, STEP / 2);
        warm_up(fleet, 0.02).await;
        let run = Run::of(fleet, 72, 0.02).await;
        assert!(run.worst() < 2 * median(&run.syncs) && !run.was_paced, "{run:?}");
    });
}

#[test]
fn disks_that_cannot_keep_up_slow_every_publish_and_stop_none() {
    run_fleet(plan(), 0, async |fleet| {
        slow_disks_down(fleet, STEP * 3 / 2);
        warm_up(fleet, 0.5).await;
        let run = Run::of(fleet, 44, 0.5).await;
        assert!(run.worst() < 2 * median(&run.syncs[32..]) && run.was_paced, "{run:?}");
    });
}
