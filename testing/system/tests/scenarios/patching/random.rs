//! Readers that do anything, in any order. `RESHARD_PATCH_SEEDS` runs more seeds.

use reshard_client::Staged;

use super::job::{Cost::*, *};

const DEFAULT_SEEDS: u64 = 3;
const MOVES: usize = 100;

/// A worker, and what the test knows of it.
struct Player {
    worker: Worker,
    staged: Vec<Staged>,
    /// The version that its base and its arrays are known to hold.
    intact: Option<u64>,
}

impl Player {
    async fn open(job: &mut Job, has_node: bool) -> Self {
        let view = [columns as View, columns, cast, overlapping][job.random.usize(..4)];
        Self { worker: Worker::open(job, has_node, view).await, staged: Vec::new(), intact: None }
    }
}

/// Returns how many reads had to be cheap, and were.
async fn play(seed: u64) -> usize {
    let mut job = Job::launch(seed, if seed % 3 == 2 { &["--stage-memory", "1MiB"] } else { &[] }).await;
    let mut players = [Player::open(&mut job, true).await, Player::open(&mut job, false).await];
    // The newest version that is not a sparse step from the one before.
    let (mut last_break, mut cheap_reads) = (1, 0);
    for _ in 0..MOVES {
        let (player, choice) = (&mut players[job.random.usize(..2)], job.random.u32(..100));
        let any_version = job.random.u64(1..=job.newest());
        let (has_node, held, newest) = (player.worker.has_node, player.worker.reader.version(), job.newest());
        println!("seed {seed}: move {choice} at {held:?} of {newest}, with a node: {has_node}");
        player.worker.cost(&job).await;
        let cost = match choice {
            0..20 => {
                job.step().await;
                continue;
            }
            20..22 => {
                last_break = job.dense_step().await;
                continue;
            }
            22..24 => {
                let ranks = [3, 8, RANKS][job.random.usize(..3)];
                job.relaunch(ranks).await;
                last_break = job.step().await;
                continue;
            }
            24..56 => {
                let cost = player.worker.fetch(&job, job.newest()).await;
                if player.intact.is_some_and(|held| held >= last_break && job.newest() - held <= 3) {
                    assert_eq!(cost, Little, "seed {seed}");
                    cheap_reads += 1;
                }
                player.intact = Some(job.newest());
                cost
            }
            56..60 => {
                player.intact = Some(any_version);
                player.worker.fetch(&job, any_version).await
            }
            60..72 => {
                let version = if job.random.bool() { job.newest() } else { any_version };
                player.staged.push(player.worker.stage(version).await);
                player.worker.cost(&job).await
            }
            72..86 if !player.staged.is_empty() => {
                let at = job.random.usize(..player.staged.len());
                if choice < 84 {
                    player.intact = Some(player.staged[at].version().number);
                    player.worker.apply(&job, &player.staged[at]).await
                } else {
                    player.intact = None;
                    player.worker.copy(&job, &player.staged.remove(at)).await
                }
            }
            _ => {
                meddle(&mut job, player, choice).await;
                continue;
            }
        };
        assert!(cost <= Whole, "seed {seed}: a read cost {cost:?}");
    }
    cheap_reads
}

async fn meddle(job: &mut Job, player: &mut Player, choice: u32) {
    let arrays = &mut player.worker.arrays;
    match choice {
        86..93 => {
            let array = &mut arrays[job.random.usize(..3)];
            let at = job.random.usize(..array.len());
            array[at] = array[at].wrapping_add(job.random.u8(1..));
            player.intact = None;
        }
        93..95 => {
            player.worker.overwrite();
            player.intact = None;
        }
        95..98 => *player = Player::open(job, player.worker.has_node).await,
        _ => *arrays = arrays.clone(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn random_readers_get_exact_bytes_and_steady_ones_get_few() {
    let seeds = std::env::var("RESHARD_PATCH_SEEDS").map_or(DEFAULT_SEEDS, |seeds| seeds.parse().unwrap());
    let mut cheap_reads = 0;
    for seed in 0..seeds {
        cheap_reads += play(seed).await;
    }
    assert!(cheap_reads as u64 >= 5 * seeds, "only {cheap_reads} reads were patched");
}
