//! A force at a random lag, with the leader's orders carried out in a real bucket, and a job that resumes from there.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "leader/rig.rs"]
mod rig;

use std::collections::BTreeMap;

use reshard_archive::{Archive, Contents};
use reshard_base::{Era, ErrorKind, Hash, checksum};
use reshard_catalog::{Catalog, Command, Commit};
use reshard_kit::S3Server;
use reshard_leader::Event;
use reshard_plan::Layout;
use reshard_wire::{
    Durability, PublishId, PublishOptions, VersionState,
    change::{ArchiveChange, Change},
    message::{ArchivePart, Uploaded},
};

use crate::rig::{MODEL, Rig, heartbeat, opening, placed};

const SEEDS: u64 = 60;
const ONCE_FAILED: [u64; 2] = [544, 1052];
const PINS: [&str; 3] = ["prod", "best", "eval"];

/// The steps of the newest version and of each pin's version. No two publishes have the same step.
type State = (Option<i64>, BTreeMap<String, Option<i64>>);

struct Run {
    rig: Rig,
    seed: u64,
    draws: u64,
    url: String,
    bucket: Archive,
    /// The versions that a cluster has marked as removed.
    marked: Vec<u64>,
    /// The catalog before each step, with the step's commit if it is one.
    past: Vec<(Catalog, Option<Command>)>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let url = format!("s3://test/{seed}");
        let bucket = Archive::open(&url).unwrap();
        Self { rig: Rig::with_group(1), seed, draws: 0, url, bucket, marked: Vec::new(), past: Vec::new() }
    }

    fn below(&mut self, limit: usize) -> usize {
        self.draws += 1;
        let hash = Hash::of(format!("{} {}", self.seed, self.draws).as_bytes());
        checksum(&hash.0) as usize % limit
    }

    fn make(&mut self, change: Change) -> bool {
        self.rig
            .catalog
            .apply(Command::Change { request: self.rig.catalog.changes_made().into(), change })
            .is_ok()
    }

    fn configure(&mut self, series: u64) {
        let every = Some(self.below(3) as u32);
        let archive = Some(ArchiveChange::Set { url: Some(self.url.clone()), series, every });
        let (model, retain) = (MODEL.into(), Some(3));
        assert!(self.make(Change::Configure { model, retain, durability: None, copies: None, archive }));
    }

    fn publish(&mut self) {
        let (&id, group) = self.rig.catalog.groups.last_key_value().unwrap();
        let publish = PublishId { group: id, sequence: group.committed };
        let pin = PINS.get(self.below(8)).map(|it| it.to_string());
        let options =
            PublishOptions { step: Some(self.draws as i64), move_pin: true, pin, ..Default::default() };
        let commit = Command::Commit(Commit {
            publish,
            options,
            time_ms: 1,
            durability: Durability::Disk,
            extents: vec![placed([1, 2])],
            stand_ins_rest_on: Default::default(),
            footprint: None,
            state: VersionState::Saved,
        });
        self.past.push((self.rig.catalog.clone(), Some(commit.clone())));
        self.rig.catalog.apply(commit).unwrap();
    }

    async fn take_steps(&mut self, most: usize) {
        for _ in 0..self.below(most) {
            self.past.push((self.rig.catalog.clone(), None));
            let versions = Vec::from_iter(self.rig.catalog.models[MODEL].versions.keys().copied());
            let (model, name) = (MODEL.to_owned(), PINS[self.below(3)].to_owned());
            let version = versions.get(self.below(versions.len().max(1))).copied().unwrap_or(1);
            match self.below(10) {
                0..3 => self.publish(),
                3 | 4 => _ = self.make(Change::MovePin { model, version, name }),
                5 => _ = self.make(Change::Unpin { model, name }),
                6 if versions.len() > 1 => _ = self.make(Change::Remove { model, version: Some(version) }),
                _ => {
                    let orders = self.below(8);
                    self.upload(orders).await
                }
            }
        }
    }

    /// Does what the stores would. An extent's bytes don't matter here.
    async fn upload(&mut self, orders: usize) {
        for _ in 0..orders {
            (1..=2).for_each(|store| _ = self.rig.send(heartbeat(store, store, None)));
            self.rig.tick(1);
            let Some((_, ticket, order)) = self.rig.uploads.pop() else { return };
            let version = self.bucket.version(&order.manifest);
            match order.part {
                ArchivePart::Extent { .. } => {}
                ArchivePart::Removal { origin } => {
                    self.marked.push(order.manifest.number);
                    version.mark_removed(origin).await.unwrap()
                }
                ArchivePart::Pins { record, changes, follows } => {
                    version.put_pins(record, changes, &follows).await.unwrap()
                }
                ArchivePart::Manifest { info, objects, descent, model_pins, pin_changes } => {
                    let layout = Layout::decode(&self.rig.catalog.layouts[&order.layout]).unwrap().into();
                    let (contents, rest) = (
                        Contents { layout, objects: objects.into() },
                        (descent.as_deref(), model_pins.as_ref(), pin_changes),
                    );
                    version.put_manifest(&order.manifest, &info, &contents, rest, (1, false)).await.unwrap();
                }
            }
            self.rig.handle(Event::Uploaded(ticket, Ok(Uploaded::default())));
        }
    }

    /// The survivor may have the next commit in doubt, which the operator then promotes or discards.
    fn force(&mut self) {
        self.past.push((self.rig.catalog.clone(), None));
        let lag = self.below(self.past.len().min(12));
        let (mut survivor, in_doubt) = self.past[self.past.len() - 1 - lag].clone();
        survivor.force(Era { number: 1, forced_at_us: 0 }, in_doubt);
        self.rig.catalog = survivor;
        self.rig.change_leader();
        for publish in Vec::from_iter(self.rig.catalog.parked.keys().copied()) {
            let (request, model) = (self.rig.catalog.changes_made().into(), MODEL.to_owned());
            match self.below(3) {
                0 => {
                    _ = self
                        .rig
                        .catalog
                        .apply(Command::Promote { request, model, publish, time_ms: 1 })
                        .unwrap()
                }
                _ => assert!(self.make(Change::Discard { model, publish })),
            }
        }
        self.rig.send(opening("b", 0, 1, 9));
    }

    fn in_cluster(&self) -> State {
        let versions = self.rig.catalog.models[MODEL].summary(Vec::new()).versions;
        let pins = versions.iter().flat_map(|it| it.pins.iter().map(|pin| (pin.clone(), it.step)));
        (versions.last().and_then(|it| it.step), pins.collect())
    }

    async fn in_next_job(&self) -> State {
        let listing = self.bucket.list(Some(MODEL)).await.unwrap();
        let job = match listing.resume(MODEL, (None, None), false).await {
            Err(error) if error.kind == ErrorKind::NotFound => return State::default(),
            job => job.unwrap_or_else(|error| panic!("seed {}: {error}", self.seed)),
        };
        let all = job.pinned.iter().chain([&job.newest]);
        let pins = all.flat_map(|it| it.pins.iter().map(|pin| (pin.clone(), it.entry.manifest.step)));
        (job.newest.entry.manifest.step, pins.collect())
    }
}

#[tokio::test]
async fn after_a_force_the_next_job_gets_just_the_clusters_newest_version_and_pins() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let (mut overruled, mut gone_back) = (0, 0);
    for seed in (0..SEEDS).chain(ONCE_FAILED) {
        let mut run = Run::new(seed);
        run.configure(1);
        run.publish();
        run.past.clear();
        run.take_steps(30).await;
        run.force();
        let before = run.in_next_job().await;
        run.take_steps(5).await;
        assert_eq!(run.in_next_job().await, before, "seed {seed}: the survivor has written unasked");

        let last = run.rig.catalog.models[MODEL].forced_at().unwrap();
        for version in run.bucket.list(Some(MODEL)).await.unwrap().after(last) {
            version.mark_removed(None).await.unwrap();
            overruled += 1;
        }
        run.configure(2);
        run.upload(100).await;
        assert_eq!(run.in_next_job().await, run.in_cluster(), "seed {seed}");

        // Going back to a version from before the force brings nothing lost back. But a lost removal stands there.
        let version = run.rig.catalog.models[MODEL].newest();
        let left = run.rig.catalog.models[MODEL].summary(Vec::new()).versions;
        if left.len() > 1
            && left.iter().all(|it| !run.marked.contains(&it.number))
            && run.make(Change::Remove { model: MODEL.into(), version })
        {
            gone_back += 1;
            run.upload(100).await;
            assert_eq!(run.in_next_job().await, run.in_cluster(), "seed {seed}, after a removal");
        }
    }
    assert!(overruled > 5 && gone_back > 5, "{overruled} overruled, and {gone_back} gone back");
}
