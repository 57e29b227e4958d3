//! Which versions are archived, what retention keeps for that, and how the leader has them uploaded.

use reshard_base::{Era, Error, ErrorKind::*, Hash, Result, Scope};
use reshard_catalog::{Command, Commit, Outcome};
use reshard_leader::Event;
use reshard_wire::{
    ArchiveStatus, ExtentId, PublishId, PublishOptions, VersionState,
    change::{ArchiveChange, Change},
    message::{
        ArchiveDescent, ArchiveOrder, ArchiveOrigin, ArchivePart, CatalogRequest, CatalogResponse, SaveQuery,
        Uploaded,
    },
};

use crate::{
    rig::{FIRST, MODEL, Rig, assert_refused, closing, heartbeat, opening, raised, register, with_stores},
    upkeep::report,
};

const URL: &str = "s3://bucket/prefix";

fn configure(url: &str, every: u32, series: u64) -> Change {
    change(ArchiveChange::Set { url: Some(url.into()), series, every: Some(every) })
}

fn change(archive: ArchiveChange) -> Change {
    Change::Configure {
        model: MODEL.into(),
        retain: Some(1),
        durability: None,
        copies: None,
        archive: Some(archive),
    }
}

fn beats(stores: &[u64]) -> Vec<CatalogRequest> {
    stores.iter().map(|store| heartbeat(*store, *store, None)).collect()
}

fn pinned(name: &str) -> PublishOptions {
    PublishOptions { pin: Some(name.into()), move_pin: true, ..Default::default() }
}

impl Rig {
    /// Each rank has one extent, on stores 1 and 2. Only the newest version is retained.
    fn archiving(every: u32, world_size: u32) -> Self {
        let mut rig = Self::with_group(world_size);
        rig.make(configure(URL, every, 1)).unwrap();
        rig.pass(1, &beats(&[1, 2]));
        rig
    }

    /// With the log of a cluster at feature level 1, whose one version has this pin and is archived.
    fn archived_by_release_0_5(pin: &str) -> Self {
        let mut rig = Self::new();
        rig.catalog = with_stores();
        rig.catalog.apply(crate::catalog::open("a", &[0])).unwrap();
        rig.make(configure(URL, 1, 1)).unwrap();
        rig.catalog
            .apply(Command::Commit(Commit { options: pinned(pin), ..crate::catalog::commit(1, 0) }))
            .unwrap();
        let model = &rig.catalog.models[MODEL];
        let manifest = model.archive().unwrap().name_of(MODEL, &model.versions[&1]);
        rig.catalog.apply(Command::Archived { manifest, bytes: 1 }).unwrap();
        rig
    }

    fn make(&mut self, change: Change) -> Result<Outcome> {
        self.catalog.apply(Command::Change { request: self.catalog.changes_made().into(), change })
    }

    fn close_next(&mut self, options: PublishOptions) -> PublishId {
        let group = &self.catalog.groups[&1];
        let (publish, ranks) =
            (PublishId { sequence: group.committed, ..FIRST }, group.sealed.extent_count());
        (0..ranks).for_each(|rank| _ = self.send(closing(publish, rank, [1, 2], options.clone())));
        publish
    }

    fn save_next(&mut self, count: u64, options: PublishOptions) {
        for _ in 0..count {
            self.close_next(options.clone());
            self.confirm_all();
            self.tick(1);
        }
    }

    /// Each store that uploads, with its version, and its extent unless that is the manifest.
    fn uploading(&self) -> Vec<(u64, u64, Option<u32>)> {
        self.uploads
            .iter()
            .map(|(store, _, order)| (*store, order.manifest.number, index_of(order)))
            .collect()
    }

    /// Answers the oldest order. An extent's object is named after its index.
    fn end_upload(&mut self, result: Result<()>) -> ArchiveOrder {
        let (_, ticket, order) = self.uploads.remove(0);
        let object = Hash([index_of(&order).unwrap_or(0) as u8; 16]);
        let uploaded = Uploaded { object, bytes: 10, is_removed: false };
        self.handle(Event::Uploaded(ticket, result.map(|()| uploaded)));
        self.tick(1);
        order
    }

    fn upload_all(&mut self) -> Vec<ArchiveOrder> {
        std::iter::from_fn(|| (!self.uploads.is_empty()).then(|| self.end_upload(Ok(())))).collect()
    }

    fn existing(&self) -> Vec<u64> {
        self.catalog.models[MODEL].versions.keys().copied().collect()
    }

    fn archive(&mut self) -> ArchiveStatus {
        self.status().archives.remove(0)
    }

    fn skipped(&mut self, words: &str) -> Vec<u64> {
        self.archive().skipped.iter().filter(|it| it.reason.contains(words)).map(|it| it.version).collect()
    }
}

fn index_of(order: &ArchiveOrder) -> Option<u32> {
    match order.part {
        ArchivePart::Extent { state, .. } => Some(state.id.index),
        _ => None,
    }
}

#[test]
fn each_extent_goes_up_once_and_the_manifest_last() {
    let mut rig = Rig::archiving(1, 3);
    rig.save_next(1, Default::default());
    assert_eq!(rig.uploading(), [(1, 1, Some(0)), (1, 1, Some(2)), (2, 1, Some(1))]);
    (0..2).for_each(|_| _ = rig.end_upload(Ok(())));
    assert_eq!(rig.uploading(), [(2, 1, Some(1))]);
    rig.end_upload(Ok(()));
    assert_eq!((rig.uploading(), rig.archive().newest), (vec![(1, 1, None)], None));
    let ArchivePart::Manifest { objects, .. } = rig.end_upload(Ok(())).part else { panic!("no manifest") };
    assert_eq!(objects, [0, 1, 2].map(|index| Hash([index; 16])));
    let ArchiveStatus { newest, waiting, uploaded_bytes, .. } = rig.archive();
    assert_eq!((newest, waiting, uploaded_bytes, rig.uploading()), (Some(1), vec![], 40, vec![]));
}

#[test]
fn pinned_and_nth_versions_stay_until_archived_and_the_last_stays_as_the_base() {
    let mut rig = Rig::archiving(3, 1);
    rig.save_next(3, Default::default());
    rig.save_next(1, pinned("best"));
    rig.make(Change::Unpin { model: MODEL.into(), name: "best".into() }).unwrap();
    rig.save_next(4, Default::default());
    assert_eq!((rig.existing(), rig.archive().waiting), (vec![3, 4, 6, 8], vec![3, 4, 6]));
    let steps = rig.upload_all().into_iter().filter_map(|order| match order.part {
        ArchivePart::Extent { base, .. } => Some((base.map(|it| it.manifest.number), order.manifest.number)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(steps), [(None, 3), (Some(3), 4), (Some(4), 6)]);
    rig.save_next(1, Default::default());
    assert_eq!(rig.existing(), [6, 9]);
    rig.make(change(ArchiveChange::Stop)).unwrap();
    assert_eq!(rig.existing(), [9]);
}

#[test]
fn only_a_saved_version_is_archived() {
    for (every, options) in [(1, Default::default()), (0, pinned("best"))] {
        let mut rig = Rig::archiving(every, 1);
        let publish = rig.close_next(options);
        std::mem::take(&mut rig.asked).into_iter().for_each(|(_, it)| rig.handle(Event::Unproven(it)));
        assert_refused(
            rig.make(Change::Archive { model: MODEL.into(), version: 1 }),
            Conflict,
            "isn't saved",
        );
        rig.tick(1);
        assert_eq!(rig.uploading(), []);
        rig.catalog.apply(Command::Save(vec![publish])).unwrap();
        rig.tick(1);
        assert_eq!(rig.uploading(), [(1, 1, Some(0))]);
    }
}

#[test]
fn a_dead_bucket_keeps_eight_versions_and_an_old_logs_entry_still_deletes_them() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, Default::default());
    rig.upload_all();
    rig.save_next(2, Default::default());
    rig.save_next(1, pinned("best"));
    rig.save_next(10, Default::default());
    assert_eq!(rig.existing(), [1, 2, 4, 7, 8, 9, 10, 11, 12, 13, 14]);
    assert_eq!((rig.skipped("too far behind"), rig.uploading()), (vec![3, 5, 6], vec![(1, 2, Some(0))]));
    rig.ask(CatalogRequest::MakeRoom { group: 1, lack: Default::default() }).unwrap();
    assert_eq!(rig.existing().len(), 11);
    rig.catalog.apply(Command::YieldArchives).unwrap();
    assert_eq!((rig.existing(), rig.skipped("needed its room").len()), (vec![4, 14], 8));
    rig.upload_all();
    let ArchiveStatus { newest, archived_count, skipped_count, .. } = rig.archive();
    assert_eq!((newest, archived_count, skipped_count), (Some(14), 3, 11));
}

#[test]
fn a_failed_upload_is_reported_and_tried_on_each_holder_in_turn_ever_more_slowly() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, Default::default());
    let mut tried = Vec::new();
    for _ in 0..30 {
        if let [(store, 1, Some(0))] = rig.uploading()[..] {
            tried.push(store);
            rig.end_upload(Err(Error::denied("no such key")));
        }
        rig.pass(1, &beats(&[1, 2]));
    }
    let ArchiveStatus { trouble, newest, waited_ms, .. } = rig.archive();
    assert_eq!((tried, newest, waited_ms / 1000), (vec![1, 2, 1, 2, 1, 2], None, 30));
    assert_eq!(trouble.unwrap(), "store store2:7400: no such key");
    rig.pass(16, &beats(&[1, 2]));
    rig.upload_all();
    assert_eq!((rig.archive().newest, rig.archive().trouble), (Some(1), None));
}

#[test]
fn a_new_leader_goes_on_with_the_stores_that_run_and_counts_a_version_once() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, Default::default());
    rig.stalled = true;
    rig.upload_all();
    rig.change_leader();
    rig.pass(1, &beats(&[2]));
    assert_eq!(rig.uploading(), [(2, 1, Some(0))]);
    rig.upload_all();
    rig.resume();
    assert_eq!((rig.archive().newest, rig.archive().archived_count), (Some(1), 1));
}

#[test]
fn nothing_that_went_to_one_series_counts_for_the_next() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, pinned("best"));
    rig.upload_all();
    rig.save_next(1, Default::default());
    rig.make(configure("s3://bucket/prefix/", 1, 2)).unwrap();
    assert_eq!(rig.archive().waiting, [2]);
    rig.stalled = true;
    rig.upload_all();
    rig.make(configure("s3://other", 1, 3)).unwrap();
    rig.resume();
    assert_eq!(rig.archive().waiting, [1, 2]);
    rig.tick(1);
    let names = rig.upload_all().into_iter().map(|it| (it.manifest.series, it.manifest.number));
    assert_eq!(Vec::from_iter(names), [(3, 0), (3, 1), (3, 1), (3, 2), (3, 2)]);
}

#[test]
fn removing_a_version_skips_it_and_removing_the_model_keeps_its_archive() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(3, Default::default());
    rig.make(Change::Remove { model: MODEL.into(), version: Some(1) }).unwrap();
    assert_eq!((rig.existing(), rig.skipped("removed")), (vec![2, 3], vec![1]));
    rig.make(Change::Remove { model: MODEL.into(), version: None }).unwrap();
    rig.upload_all();
    assert_eq!((rig.existing(), rig.archive().settings.url), (vec![], URL.into()));
}

#[test]
fn a_version_that_cannot_be_read_does_not_hold_up_the_archive() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, Default::default());
    let beats = [1, 2, 3].map(|store| report(store, false));
    rig.pass(3, &beats);
    rig.end_upload(Err(Error::not_found("it has no such extent")));
    rig.pass(1, &beats);
    assert_eq!(rig.skipped("beyond repair"), [1]);
}

#[test]
fn an_archived_version_with_no_copy_is_lost_only_once_the_archive_has_failed_too() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, Default::default());
    rig.upload_all();
    let beats = [1, 2, 3].map(|store| report(store, false));
    for (failure, is_lost) in [(Error::conflict("no answer"), false), (Error::not_found("damaged"), true)] {
        rig.pass(5, &beats);
        assert_eq!(rig.asked_stores(), [1]);
        rig.answer(1, Err(failure));
        let answer = rig.ask(CatalogRequest::IsLost(ExtentId { publish: FIRST, index: 0 }));
        assert_eq!(
            (answer, rig.status().unreadable.len()),
            (Ok(CatalogResponse::Lost(is_lost)), is_lost.into())
        );
    }
}

#[test]
fn repair_of_a_later_version_is_offered_the_archived_one_that_it_may_rest_on() {
    let mut rig = Rig::archiving(2, 1);
    rig.save_next(3, Default::default());
    rig.upload_all();
    let [second, third] = [1, 2].map(|sequence| ExtentId::from((FIRST.group, sequence, 0)));
    let offered = rig.catalog.archived_sources(third).first().map(|it| (it.manifest.number, it.state.id));
    assert_eq!((offered, rig.catalog.may_be_in_archive(third.publish)), (Some((2, second)), false));
}

#[test]
fn after_a_force_repair_looks_for_a_version_that_only_the_lost_voters_knew_to_be_archived() {
    for is_set_again in [false, true] {
        let mut rig = Rig::archiving(0, 1);
        rig.save_next(1, Default::default());
        let survivor = rig.catalog.clone();
        rig.make(Change::Archive { model: MODEL.into(), version: 1 }).unwrap();
        rig.tick(1);
        let pushed = rig.upload_all().pop().unwrap().manifest;
        rig.catalog = survivor;
        rig.catalog.force(Era { number: 1, forced_at_us: 0 }, []);
        rig.change_leader();
        if is_set_again {
            rig.make(configure(URL, 0, 2)).unwrap();
            assert!(!rig.existing().contains(&1), "only the version that repeats it is left");
        }
        rig.pass(5, &[1, 2, 3].map(|store| report(store, false)));
        assert_eq!((rig.status().health(), rig.status().unreadable), ("unknown", vec![]));
        let order = rig.last_repair.take().unwrap();
        assert_eq!((order.archived.unwrap().manifest, order.more_archived), (pushed, vec![]));
    }
}

#[test]
fn repair_is_offered_every_series_that_may_have_a_version_and_the_original_of_a_copy() {
    let mut rig = Rig::archiving(1, 1);
    let (origin, id) = (ArchiveOrigin { series: 9, number: 1 }, Hash::of(b"original"));
    let descent = ArchiveDescent { origin: Some(origin), copy_of: Some(id), ..Default::default() };
    rig.save_next(1, PublishOptions { restored: Some(descent.into()), ..pinned("best") });
    for series in 2..=3 {
        rig.catalog.stop_archives();
        rig.make(configure(URL, 1, series)).unwrap();
    }
    let sources = rig.catalog.archived_sources(ExtentId { publish: FIRST, index: 0 });
    assert_eq!(Vec::from_iter(sources.iter().map(|it| it.manifest.series)), [9, 2, 1]);
    assert_eq!(sources[0].manifest.id, id);
}

#[test]
fn a_model_leaves_its_bucket_only_once_repair_has_no_use_for_that() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, Default::default());
    rig.upload_all();
    rig.pass(5, &[1, 2, 3].map(|store| report(store, false)));
    let ask = |rig: &mut Rig, change| {
        rig.ask(CatalogRequest::Change { request: rig.catalog.changes_made().into(), change })
    };
    for change in [configure("s3://other", 1, 2), change(ArchiveChange::Stop)] {
        assert_refused(ask(&mut rig, change), Unavailable, URL);
    }
    ask(&mut rig, configure(URL, 2, 2)).unwrap();
    rig.answer(1, Ok(()));
    rig.pass(1, &[report(1, true)]);
    ask(&mut rig, configure("s3://other", 1, 2)).unwrap();
}

#[test]
fn a_version_that_lacks_a_store_for_its_saving_is_archived_for_a_caller_and_stays_unsaved() {
    let mut rig = Rig::archiving(0, 1);
    rig.commit_unproven(0, [1, 2]);
    rig.pass(30, &beats(&[2]));
    assert!(rig.uploading().is_empty());
    let query = SaveQuery { ignores_racks: true, ..SaveQuery::new(MODEL, 1, None) };
    let (pusher, writer) = (
        rig.send(CatalogRequest::AwaitSaved(query)),
        rig.send(CatalogRequest::AwaitSaved(SaveQuery::new(MODEL, 1, None))),
    );
    rig.pass(1, &beats(&[2]));
    assert_eq!((rig.uploading(), rig.reply(pusher)), (vec![(2, 1, Some(0))], None));
    assert_eq!(rig.upload_all().len(), 2);
    assert_eq!((rig.archive().newest, rig.reply(pusher)), (Some(1), Some(Ok(CatalogResponse::Done))));
    assert_eq!((rig.reply(writer), rig.status().unsaved.len()), (None, 1));
}

#[test]
fn an_archive_that_has_failed_for_a_minute_is_a_problem_but_no_obstacle_to_a_restart() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, Default::default());
    rig.end_upload(Err(Error::unavailable("the bucket is gone")));
    let names_it = |problems: Vec<String>| problems.iter().any(|it| it.contains("the bucket is gone"));
    assert!(!names_it(rig.status().problems()));
    rig.pass(61, &beats(&[1, 2]));
    assert!(names_it(rig.status().problems()) && !names_it(rig.status().obstacles_to_a_restart()));
    rig.upload_all();
    assert!(!names_it(rig.status().problems()));
}

#[test]
fn a_parked_commit_is_not_given_up_while_a_store_is_down() {
    let mut rig = Rig::with_group(1);
    rig.catalog.force(Era { number: 1, forced_at_us: 0 }, [Command::Commit(crate::catalog::commit(1, 0))]);
    rig.change_leader();
    for (stores, is_advised) in [(&[3][..], false), (&[1, 2, 3], true)] {
        rig.pass(30, &Vec::from_iter(stores.iter().map(|it| report(*it, false))));
        let problem = rig.status().problems().into_iter().find(|it| it.contains("parked")).unwrap();
        assert_eq!(problem.contains("reshard discard"), is_advised);
    }
}

#[test]
fn a_url_has_no_secret_and_only_its_own_team_sees_it() {
    let mut rig = Rig::archiving(1, 1);
    for url in
        ["", "bucket", "s3://", "s3://key:secret@bucket", "s3://b/p?secret=1", "s3://b//p", "s3://b/../p"]
    {
        assert_refused(rig.make(configure(url, 1, 2)), InvalidArgument, "s3://BUCKET/PREFIX");
    }
    assert_eq!(rig.archive().settings.url, URL);
    rig.scope = Scope::of(["other/*"]).unwrap();
    assert_eq!(rig.status().archives, []);
}

#[test]
fn a_push_is_done_only_by_an_upload_that_began_as_a_check() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, Default::default());
    for checks in [vec![false, false, true, true], vec![true, true]] {
        rig.make(Change::Archive { model: MODEL.into(), version: 1 }).unwrap();
        rig.pass(1, &beats(&[1, 2]));
        assert_eq!(Vec::from_iter(rig.upload_all().iter().map(|order| order.is_checked)), checks);
        assert_eq!((rig.archive().waiting, rig.archive().archived_count), (vec![], 1));
    }
}

#[test]
fn a_pin_that_comes_while_the_manifest_goes_up_reaches_the_bucket() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, Default::default());
    rig.end_upload(Ok(()));
    rig.make(Change::Pin { model: MODEL.into(), version: 1, name: "last".into() }).unwrap();
    let ArchivePart::Pins { record, .. } = rig.upload_all().pop().unwrap().part else { panic!("no pins") };
    assert_eq!(Vec::from_iter(record.pins.keys()), ["last"]);
    assert_eq!(record.pins["last"].version.unwrap().number, 1);
}

#[test]
fn a_revert_is_due_and_repair_can_take_it_from_the_archive() {
    let mut rig = Rig::archiving(0, 1);
    rig.save_next(1, pinned("good"));
    rig.save_next(1, pinned("bad"));
    let request = rig.catalog.changes_made().into();
    rig.catalog.apply(Command::Revert { request, model: MODEL.into(), version: 1, time_ms: 0 }).unwrap();
    rig.upload_all();
    rig.make(Change::Unpin { model: MODEL.into(), name: "good".into() }).unwrap();
    assert_eq!(
        (rig.existing(), rig.archive().newest, rig.catalog.may_be_in_archive(FIRST)),
        (vec![2, 3], Some(3), true)
    );
}

#[test]
fn removing_a_model_keeps_its_archive_from_level_2_on() {
    let mut rig = Rig::archiving(3, 1);
    rig.save_next(3, Default::default());
    let before = rig.archive().settings;
    rig.make(Change::Remove { model: MODEL.into(), version: None }).unwrap();
    assert_eq!((rig.existing(), rig.archive().settings), (vec![], before));
}

#[test]
fn a_restored_cluster_writes_nothing_to_its_originals_series() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, Default::default());
    rig.upload_all();
    rig.catalog.stop_archives();
    rig.save_next(1, Default::default());
    assert!(rig.uploading().is_empty() && rig.archive().trouble.unwrap().contains("restored from a backup"));
    rig.make(configure(URL, 1, 2)).unwrap();
    rig.tick(1);
    let ArchiveOrder { manifest, part, .. } = rig.upload_all().pop().unwrap();
    let ArchivePart::Manifest { descent, .. } = part else { panic!("no manifest") };
    assert_eq!((manifest.series, manifest.number, descent.unwrap().follows), (2, 2, [(1, 1)].into()));
}

#[test]
fn a_version_whose_holders_are_down_waits_behind_the_others() {
    let mut rig = Rig::archiving(1, 1);
    rig.catalog.apply(register(4, 4)).unwrap();
    rig.save_next(1, Default::default());
    rig.end_upload(Err(Error::unavailable("it is down")));
    rig.pass(5, &beats(&[3, 4]));
    assert!(rig.archive().trouble.unwrap().contains("no working store"));
    rig.send(closing(PublishId { sequence: 1, ..FIRST }, 0, [3, 4], Default::default()));
    rig.confirm_all();
    rig.pass(1, &beats(&[3, 4]));
    rig.upload_all();
    assert_eq!((rig.archive().newest, rig.archive().waiting), (Some(2), vec![1]));
}

#[test]
fn a_store_whose_uploads_hang_is_raced_and_gets_none_of_the_next_version() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(2, Default::default());
    assert_eq!(rig.uploads.remove(0).0, 1);
    rig.pass(11, &beats(&[1, 2]));
    for expected in [(2, 1, Some(0)), (2, 1, None), (2, 2, Some(0)), (2, 2, None)] {
        assert_eq!(rig.uploading(), [expected]);
        rig.end_upload(Ok(()));
    }
    assert_eq!(rig.archive().newest, Some(2));
}

#[test]
fn repair_is_offered_the_archive_only_if_no_store_has_a_sound_copy() {
    for has_one in [true, false] {
        let mut rig = Rig::archiving(1, 1);
        rig.save_next(1, Default::default());
        rig.upload_all();
        rig.pass(5, &[report(1, false), report(2, has_one)]);
        assert_eq!(rig.last_repair.unwrap().archived.is_none(), has_one);
    }
}

#[test]
fn a_pin_that_runs_ahead_of_the_uploads_is_on_the_last_archived_version_that_had_it() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(2, pinned("last"));
    rig.save_next(1, Default::default());
    rig.save_next(1, pinned("last"));
    let pinned = rig.upload_all().into_iter().filter_map(|order| match order.part {
        ArchivePart::Manifest { model_pins, .. } => Some(model_pins.unwrap()["last"].number),
        _ => None,
    });
    assert_eq!(Vec::from_iter(pinned), [1, 2, 2, 4]);
}

#[test]
fn a_chain_is_read_back_once_for_the_versions_that_wait_together() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, Default::default());
    rig.upload_all();
    rig.save_next(3, Default::default());
    let mut orders = vec![rig.end_upload(Ok(())), rig.end_upload(Ok(()))];
    rig.save_next(1, Default::default());
    orders.extend(rig.upload_all());
    let checks =
        orders.iter().filter(|it| index_of(it).is_some()).map(|it| (it.manifest.number, it.is_checked));
    assert_eq!(Vec::from_iter(checks), [(2, true), (3, true), (4, false), (5, true)]);
}

#[test]
fn an_unpin_reaches_the_bucket_right_after_an_upgrade_and_across_a_change_of_series() {
    for changes_series in [false, true] {
        let mut rig = Rig::archived_by_release_0_5("old");
        rig.catalog = raised(rig.catalog);
        rig.pass(1, &beats(&[1, 2]));
        changes_series.then(|| rig.make(change(ArchiveChange::Stop)).unwrap());
        rig.make(Change::Unpin { model: MODEL.into(), name: "old".into() }).unwrap();
        rig.make(configure(URL, 1, 2)).unwrap();
        rig.tick(1);
        let ArchivePart::Pins { record, .. } = rig.upload_all().pop().unwrap().part else {
            panic!("no pins")
        };
        let removal = Some((None, 1 + u64::from(changes_series)));
        assert_eq!(record.pins.get("old").map(|it| (it.version, it.series)), removal);
    }
}

#[test]
fn an_archive_that_is_set_again_gets_the_changes_of_pins_that_it_has_missed() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, pinned("prod"));
    let (prod, _) = last_record(&mut rig);
    rig.make(configure("s3://weights/spare", 1, 2)).unwrap();
    pin_first(&mut rig, "eval");
    last_record(&mut rig);
    rig.make(configure("s3://weights/third", 1, 3)).unwrap();
    last_record(&mut rig);
    rig.make(configure(URL, 1, 4)).unwrap();
    assert_eq!(last_record(&mut rig).0, prod);
    assert_eq!(rig.catalog.models[MODEL].pin_ledger().unwrap().record.pins["eval"].series, 4);
}

/// `base` is on version 1, and `prod` has moved from there to version 2. The bucket has the first record alone, or both.
fn with_a_moved_pin(url_at_the_move: &str) -> Rig {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, pinned("prod"));
    pin_first(&mut rig, "base");
    last_record(&mut rig);
    rig.make(configure(url_at_the_move, 1, 2)).unwrap();
    rig.save_next(1, pinned("prod"));
    last_record(&mut rig);
    rig
}

#[test]
fn a_new_series_that_uploads_the_pinned_versions_again_moves_no_pin() {
    let mut rig = with_a_moved_pin(URL);
    let prod = |rig: &Rig| rig.catalog.models[MODEL].pin_ledger().unwrap().record.pins["prod"];
    let before = prod(&rig);
    rig.make(change(ArchiveChange::Stop)).unwrap();
    rig.make(configure(URL, 1, 3)).unwrap();
    rig.tick(1);
    rig.upload_all();
    assert_eq!((prod(&rig), rig.archive().newest), (before, Some(2)));
}

#[test]
fn an_archive_that_is_set_again_gets_a_missed_pin_only_with_its_version() {
    let mut rig = with_a_moved_pin("s3://weights/spare");
    rig.make(configure(URL, 1, 3)).unwrap();
    rig.tick(1);
    while !rig.uploads.is_empty() {
        rig.end_upload(Ok(()));
        let prod = rig.catalog.models[MODEL].pin_ledger().unwrap().record.pins["prod"];
        assert_eq!(prod.series == 3, rig.archive().newest == Some(2));
    }
    assert_eq!((rig.archive().newest, rig.archive().unrecorded_pins), (Some(2), None));
}

#[test]
fn a_record_overrules_a_manifest_whose_pin_was_removed_while_it_went_up() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, pinned("last"));
    rig.end_upload(Ok(()));
    rig.make(Change::Unpin { model: MODEL.into(), name: "last".into() }).unwrap();
    let parts = Vec::from_iter(rig.upload_all().into_iter().map(|order| order.part));
    let [ArchivePart::Manifest { pin_changes, .. }, ArchivePart::Pins { record, changes, .. }] = &parts[..]
    else {
        panic!("no record follows the manifest")
    };
    assert!(Some(*changes) > *pin_changes && record.pins.is_empty());
}

/// The last order that goes up is a record. Gives its `prod` and its count of changes.
fn last_record(rig: &mut Rig) -> (reshard_wire::message::ArchivedPin, u64) {
    rig.tick(1);
    match rig.upload_all().pop().map(|order| order.part) {
        Some(ArchivePart::Pins { record, changes, .. }) => (record.pins["prod"], changes),
        _ => panic!("no record goes up"),
    }
}

fn force(rig: &mut Rig) {
    rig.catalog.force(reshard_base::Era { number: 1, forced_at_us: 0 }, []);
}

/// Its archives ran on, and the entries that followed must replay as they did.
fn force_as_release_0_6(rig: &mut Rig) {
    force(rig);
    rig.catalog.models.get_mut(MODEL).unwrap().archive.as_mut().unwrap().stopped_at = None;
}

fn pin_first(rig: &mut Rig, name: &str) {
    rig.make(Change::Pin { model: MODEL.into(), version: 1, name: name.into() }).unwrap();
}

#[test]
fn a_force_leaves_the_record_of_pins_alone_until_a_new_version_is_archived() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, pinned("prod"));
    let (_, before) = last_record(&mut rig);
    rig.save_next(2, Default::default());
    force_as_release_0_6(&mut rig);
    rig.tick(1);
    let orders = rig.upload_all();
    assert!(orders.iter().any(|it| matches!(it.part, ArchivePart::Manifest { .. })));
    assert!(!orders.iter().any(|it| matches!(it.part, ArchivePart::Pins { .. })));
    rig.send(opening("b", 0, 1, 9));
    let group = *rig.catalog.groups.keys().next_back().unwrap();
    rig.send(closing(PublishId { group, ..FIRST }, 0, [1, 2], PublishOptions::default()));
    rig.confirm_all();
    assert!(last_record(&mut rig).0.change > before + 1000);
}

#[test]
fn a_pin_that_waited_for_its_upload_at_a_force_is_recorded_as_without_one() {
    let records = [true, false].map(|is_forced| {
        let mut rig = Rig::archiving(0, 1);
        let (model, retain) = (MODEL.into(), Some(2));
        rig.make(Change::Configure { model, retain, durability: None, copies: None, archive: None }).unwrap();
        rig.save_next(1, Default::default());
        rig.save_next(1, pinned("prod"));
        rig.upload_all();
        rig.make(Change::MovePin { model: MODEL.into(), version: 1, name: "prod".into() }).unwrap();
        is_forced.then(|| force_as_release_0_6(&mut rig));
        last_record(&mut rig)
    });
    assert_eq!((records[0].0.version.map(|it| it.number), records[0]), (Some(1), records[1]));
}

#[test]
fn the_raise_stops_an_archive_that_an_earlier_release_has_forced_unless_it_has_gone_on() {
    for has_gone_on in [false, true] {
        let mut rig = Rig::archiving(1, 1);
        rig.save_next(1, pinned("prod"));
        force_as_release_0_6(&mut rig);
        has_gone_on.then(|| pin_first(&mut rig, "eval"));
        rig.catalog.feature_level = Some(reshard_wire::FeatureLevel::SECOND);
        rig.catalog = raised(rig.catalog);
        assert_eq!(rig.archive().forced_at.map(|it| it.number), (!has_gone_on).then_some(1));
    }
}

#[test]
fn a_forced_archive_goes_on_from_an_unsaved_version_only_once_that_is_saved() {
    let mut rig = Rig::archiving(0, 1);
    let unsaved = |group| {
        Command::Commit(Commit { state: VersionState::Committed, ..crate::catalog::commit(group, 0) })
    };
    rig.catalog.apply(unsaved(1)).unwrap();
    force(&mut rig);
    assert_refused(rig.make(configure(URL, 0, 2)), Conflict, "isn't saved yet");
    rig.send(opening("b", 0, 1, 9));
    let group = *rig.catalog.groups.keys().next_back().unwrap();
    rig.catalog.apply(unsaved(group)).unwrap();
    rig.make(configure(URL, 0, 2)).unwrap();
    assert_eq!(rig.archive().waiting, []);
    rig.catalog.apply(Command::Save(vec![FIRST, PublishId { group, ..FIRST }])).unwrap();
    assert_eq!(rig.archive().waiting, [rig.catalog.latest(MODEL).unwrap()]);
}

#[test]
fn a_cluster_from_a_backup_claims_only_the_changes_of_pins_that_it_has_seen() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, pinned("prod"));
    let (prod, changes) = last_record(&mut rig);
    force(&mut rig);
    rig.catalog.stop_archives();
    pin_first(&mut rig, "eval");
    rig.make(configure(URL, 1, 2)).unwrap();
    let record = &rig.catalog.models[MODEL].pin_ledger().unwrap().record;
    assert_eq!((record.pins["prod"], record.seen[&1]), (prod, changes + 1));
}

#[test]
fn a_force_records_its_pins_above_the_changes_that_it_has_lost() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, pinned("prod"));
    let (kept, _) = last_record(&mut rig);
    let survivor = rig.catalog.clone();
    rig.make(Change::Unpin { model: MODEL.into(), name: "prod".into() }).unwrap();
    let (_, lost) = last_record(&mut rig);
    rig.catalog = survivor;
    force_as_release_0_6(&mut rig);
    pin_first(&mut rig, "eval");
    let (pin, changes) = last_record(&mut rig);
    assert!(pin.version == kept.version && pin.change > lost && changes >= pin.change);
}

#[test]
fn a_version_whose_push_finds_it_removed_is_skipped_and_stays_a_source_for_repair() {
    let mut rig = Rig::archiving(1, 1);
    rig.save_next(1, Default::default());
    rig.upload_all();
    rig.make(Change::Archive { model: MODEL.into(), version: 1 }).unwrap();
    rig.tick(1);
    rig.end_upload(Ok(()));
    let (_, ticket, _) = rig.uploads.remove(0);
    rig.handle(Event::Uploaded(ticket, Ok(Uploaded { is_removed: true, ..Default::default() })));
    rig.tick(1);
    assert!(rig.archive().skipped[0].reason.contains("as removed") && rig.uploads.is_empty());
    let source = rig.catalog.archived_sources(ExtentId { publish: FIRST, index: 0 });
    assert_eq!(source.first().map(|it| it.manifest.number), Some(1));
}

#[test]
fn only_later_pushes_displace_a_pushed_version() {
    let mut rig = Rig::archiving(1, 1);
    let push = |rig: &mut Rig, version| rig.make(Change::Archive { model: MODEL.into(), version }).unwrap();
    let waiting = |rig: &Rig| rig.catalog.models[MODEL].archive().unwrap().waiting.clone();
    rig.save_next(2, PublishOptions::default());
    push(&mut rig, 2);
    rig.save_next(20, PublishOptions::default());
    assert!(waiting(&rig).contains(&2) && !waiting(&rig).contains(&3));
    for version in 23..50 {
        rig.save_next(1, PublishOptions::default());
        push(&mut rig, version);
    }
    assert!(waiting(&rig).len() <= 2 * reshard_wire::limits::MAX_KEPT_FOR_ARCHIVE);
}
