//! What saving and compaction cost a trainer that goes on and on, and never waits for them.

use reshard_wire::limits::MAX_UNSAVED_VERSIONS;

use super::*;
use crate::run_fleet;

fn plan() -> Plan {
    let mut plan = Plan { shape: [512, 1024], ..Plan::default() };
    plan.extent_bytes = 128 << 10;
    plan.add_hosts(None, 1, 1);
    plan
}

fn unsaved() -> usize {
    world().log.borrow().catalog.unsaved().count()
}

/// What a run showed after its first two versions.
#[derive(Debug, Default)]
struct Run {
    /// From each publish until the reader had it and the trainer knew of its commit, the shortest first.
    syncs: Vec<Duration>,
    most_unsaved: usize,
    was_paced: bool,
}

impl Run {
    /// Publishes every `period`, or as soon after that as it can.
    async fn of(fleet: &Fleet, versions: usize, share: f64, period: Duration) -> Self {
        let mut run = Self::default();
        for _ in 0..versions {
            let began = now();
            join(fleet.read([0], Selector::After(fleet.newest())), fleet.publish(share)).await;
            run.syncs.push(now() - began);
            run.most_unsaved = run.most_unsaved.max(unsaved());
            let status = fleet.admin.status(TIMEOUT).await.unwrap();
            run.was_paced |= status.unsaved.iter().any(|it| it.to_string().contains("disks can't save"));
            sleep(period.saturating_sub(now() - began)).await;
        }
        println!("{run:?}");
        run.syncs.sort();
        run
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
fn no_sync_stops_for_a_backlog_on_slow_disks() {
    let knob = |name| std::env::var(name).unwrap().parse::<f64>().unwrap();
    let mut plan = plan();
    (plan.shape[0], plan.extent_bytes) = (knob("ROWS") as u64, (knob("KB") as usize) << 10);
    for (share, keeps_up) in [(knob("SHARE"), true)] {
        run_fleet(plan.clone(), 0, async move |fleet| {
            let period = Duration::from_secs_f64(knob("PERIOD"));
            slow_disks_down(fleet, Duration::from_secs_f64(knob("PASS")));
            warm_up(fleet, share).await;
            let run = Run::of(fleet, 80, share, period).await;
            assert!(run.syncs[79] < 2 * run.syncs[40], "{run:?}");
            assert!(run.most_unsaved < MAX_UNSAVED_VERSIONS && run.was_paced != keeps_up, "{run:?}");
        });
    }
}
