//! Runs in which many reader hosts are at far sites. Beside all other faults, sites are cut off or lose power, hosts
//! are replaced, and keepers hold damaged bytes.

use std::{iter::repeat_n, time::Duration};

use fastrand::Rng;
use futures::future::{OptionFuture, join, join_all};
use tokio::time::timeout;

use crate::{
    FAULTS_FOR, Promise, drills, faults,
    geography::{Geography, Site},
    judge::{
        self, broken, order,
        progress::{eventually, launch_succeeds},
    },
    node,
    process::Process,
    reader::{self, Parked},
    tensor::{COLUMNS, MODELS},
    trainer::Launch,
    world::{DEADLINE, Job, VOTERS, below, chance, note, random, sleep_ms, world},
};

/// A version has 6 kB, and a site's heartbeats take about that much each second.
const SITE_BYTES_PER_S: [Option<u64>; 3] = [None, Some(2_000_000), Some(200_000)];
/// The default, and limits that hold a few extents or most of a version.
const KEEP_MEMORY: [Option<u64>; 4] = [None, None, Some(3000), Some(8000)];

/// Where a run's machines are, and how much each may keep.
pub struct Setting {
    pub geography: Geography,
    pub keep_memory: Option<u64>,
}

impl Setting {
    pub fn one_site(machines: usize) -> Self {
        Self { geography: Geography::new(&[], repeat_n(None, machines), None), keep_memory: None }
    }

    /// Adds to the `stagers`, so that some sites are too large to keep everything twice.
    pub fn draw(random: &mut Rng, stores: usize, stagers: &mut Vec<Job>) -> Self {
        let views = [0..COLUMNS / 2, COLUMNS / 2..COLUMNS].into_iter().cycle();
        stagers.extend(
            views.take([0, 2, 2, 6][random.usize(..4)]).map(|columns| Job::Stager(MODELS[0], columns)),
        );
        let (count, are_all_far, has_far_store) = (random.usize(1..=2), random.bool(), random.u8(..6) == 0);
        let site = |name| Site {
            name,
            bytes_per_s: SITE_BYTES_PER_S[random.usize(..SITE_BYTES_PER_S.len())],
            round_trip: Duration::from_millis(random.u64(0..=150)),
        };
        let sites = Vec::from_iter(["east", "west"].into_iter().take(count).map(site));
        let far_stores = usize::from(has_far_store && stores > VOTERS);
        let places = count + usize::from(!are_all_far);
        let of_stagers =
            Vec::from_iter(stagers.iter().map(|_| Some(random.usize(..places)).filter(|it| *it < count)));
        let homes =
            repeat_n(None, stores - far_stores).chain(repeat_n(Some(0), far_stores)).chain(of_stagers);
        Self {
            geography: Geography::new(&sites, homes, None),
            keep_memory: KEEP_MEMORY[random.usize(..KEEP_MEMORY.len())],
        }
    }
}

pub async fn story() {
    crate::start_load();
    // Without the other faults far more versions get through, and keepers' chains grow long.
    let others = OptionFuture::from(chance(0.5).then(faults::inject));
    _ = timeout(FAULTS_FOR, join(others, strike())).await;
    faults::calm_down().await;
    judge::progress::check().await;
    join_past_damaged_keepers().await;
    drills::remove_models(&Process::new(0).session(None)).await;
    eventually(Promise::Deletion, async || {
        let keeps = |machine: &usize| {
            world().node(*machine).is_some_and(|it| it.product.stats().usage.keep_memory_bytes > 0)
        };
        stagers().find(keeps).map(|machine| format!("machine {machine} keeps bytes of a model that is gone"))
    })
    .await;
}

fn stagers() -> std::ops::Range<usize> {
    world().store_count()..world().machines.len()
}

async fn strike() {
    let (world, longest_gap_ms) = (world(), [500, 2000, 6000][below(3)]);
    loop {
        sleep_ms(0..longest_gap_ms).await;
        let machine = random(|random| random.usize(stagers()));
        let site = world.geography.site_of(machine);
        match (below(40), site) {
            (0, Some(site)) => {
                note("site cut off", site);
                faults::cut_links(world.geography.border(site).collect());
            }
            (1, _) if chance(0.5) => {
                note("site loses power", site);
                stagers()
                    .filter(|it| world.geography.site_of(*it) == site)
                    .for_each(|it| faults::crash(it, true));
            }
            (2..6, _) => {
                note("reader host replaced", machine);
                faults::crash(machine, true);
                node::start(machine);
            }
            _ => damage_kept(machine),
        }
    }
}

pub fn damage_kept(machine: usize) {
    let Some(node) = world().node(machine) else { return };
    for _ in 0..=below(3) {
        if node.product.damage_kept(random(|random| random.u64(..))) {
            note("kept bytes damaged", machine);
        }
    }
}

/// With no other fault, damage must cost a new reader on any host neither its read nor much time.
async fn join_past_damaged_keepers() {
    let model = MODELS[0];
    launch_succeeds(Launch::sparse(model, 2, 3)).await;
    for _ in 0..3 {
        let join = |machine| {
            timeout(
                DEADLINE,
                reader::read_after(Process::new(machine), (model, 0), (Parked::Reading, true), async {}),
            )
        };
        let (reads, newest) = (join_all(stagers().map(join)).await, order::newest_seen(model));
        if reads.iter().any(|read| *read != Ok(Some(newest))) {
            return broken(Promise::Progress, format!("new readers of version {newest} got {reads:?}"));
        }
        stagers().for_each(damage_kept);
    }
}
