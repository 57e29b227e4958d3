//! A fleet in which each host does as it likes, on sound stores and links that have rates. Every read must succeed, and soon.
//!
//! `RESHARD_SIM_SEEDS` and `RESHARD_SIM_FIRST` choose other seeds.

use std::env;

use futures::future::join3;

use super::*;
use crate::{
    Site, run_fleet,
    world::{below, chance, note, sleep_ms},
};

const VERSIONS: u64 = 30;
/// The longest that a read may take beside the stores, and at the far site. Its link needs 0.3 s for a whole version.
const NEAR_READ: Duration = Duration::from_secs(2);
const FAR_READ: Duration = Duration::from_secs(6);
const SHARES: [f64; 8] = [0.0, 0.002, 0.02, 0.02, 0.02, 0.1, 0.3, 1.0];
const SITE: Site = Site { name: "far", bytes_per_s: Some(1_000_000), round_trip: Duration::from_millis(100) };

fn plan(seed: u64) -> Plan {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut plan = Plan {
        sites: vec![SITE],
        shape: [256, 512],
        extent_bytes: 16 << 10,
        link_bytes_per_s: Some(4_000_000),
        keep_memory: [None, None, Some(40_000), Some(150_000)][random.usize(..4)],
        ..Plan::default()
    };
    for site in [None, Some(0), Some(0)] {
        plan.add_hosts(site, random.usize(1..=6), random.u64(1..=4));
    }
    plan
}

struct Story<'a> {
    fleet: &'a Fleet,
    /// When each version was committed.
    commits: RefCell<Vec<Duration>>,
    /// When the far site's outage ended. That lies in the future while it lasts.
    healed: Cell<Duration>,
}

impl Story<'_> {
    fn committed(&self) -> u64 {
        self.commits.borrow().len() as u64
    }

    async fn train(&self) {
        for _ in 0..VERSIONS {
            sleep_ms(0..2500).await;
            self.fleet.publish(SHARES[below(SHARES.len())]).await;
            self.commits.borrow_mut().push(now());
        }
    }

    async fn cut_the_link(&self) {
        sleep_ms(5000..30_000).await;
        note("site cut off", ());
        self.fleet.cut_off(0);
        self.healed.set(Duration::MAX);
        sleep_ms(0..15_000).await;
        note("site back", ());
        self.fleet.heal();
        self.healed.set(now());
    }

    async fn live(&self, host: usize) {
        let (fleet, mut held) = (self.fleet, 0);
        sleep_ms(0..if chance(0.5) { 1 } else { 30_000 }).await;
        fleet.join([host]).await;
        while held < VERSIONS {
            let asked = now();
            note("host asks", (fleet.machine(host), held));
            fleet.read([host], Selector::After(held)).await;
            self.check_time(host, held, asked);
            held = fleet.workers[host]
                .lock()
                .await
                .as_ref()
                .and_then(|it| it.reader.version())
                .expect("it has read");
            self.upset(host, held).await;
        }
    }

    /// The time counts from when the host had asked, a version after `held` was there, and its link was up.
    fn check_time(&self, host: usize, held: u64, asked: Duration) {
        let (is_far, machine) = (self.fleet.plan.hosts[host].site.is_some(), self.fleet.machine(host));
        let committed = self.commits.borrow().get(held as usize).copied().unwrap_or(now());
        let (link_up, limit) = if is_far { (self.healed.get(), FAR_READ) } else { (asked, NEAR_READ) };
        let took = now().saturating_sub(asked.max(committed).max(link_up));
        assert!(took < limit, "machine {machine} took {took:?} for a version after {held}");
    }

    async fn upset(&self, host: usize, held: u64) {
        let fleet = self.fleet;
        match below(20) {
            0..4 => sleep_ms(0..8000).await,
            4..8 => crate::far_sites::damage_kept(fleet.machine(host)),
            8 => {
                note("host killed", fleet.machine(host));
                fleet.kill(host).await;
                sleep_ms(0..8000).await;
                fleet.join([host]).await;
            }
            9 => fleet.join([host]).await,
            10..12 => {
                fleet.join([host]).await;
                let recent = || self.committed().saturating_sub(below(3) as u64).max(1);
                fleet.assume(host, held, if chance(0.5) { held } else { recent() }).await;
            }
            _ => {}
        }
    }
}

#[test]
fn hosts_that_come_lag_and_die_hold_up_nobody() {
    let number =
        |name, default| env::var(name).map_or(default, |text| text.parse::<u64>().expect("a number"));
    for seed in (number("RESHARD_SIM_FIRST", 0)..).take(number("RESHARD_SIM_SEEDS", 4) as usize) {
        run_fleet(plan(seed), seed, async move |fleet| {
            let story = Story { fleet, commits: RefCell::default(), healed: Cell::default() };
            join3(
                story.train(),
                story.cut_the_link(),
                join_all((0..fleet.plan.hosts.len()).map(|it| story.live(it))),
            )
            .await;
        });
    }
}
