//! What hosts that wait for the next version are told before it commits.

use reshard_plan::{DType, Declaration, Shard};
use reshard_wire::{
    Placed, PublishOptions,
    message::{CatalogRequest, CatalogResponse, Cursor, Receipt},
};

use crate::rig::{FIRST, MODEL, Rig, closing, opening, placed};

fn watch(seen: Cursor) -> CatalogRequest {
    CatalogRequest::Watch { model: MODEL.into(), after: 0, seen: Some(seen) }
}

fn store(rig: &mut Rig, ranks: std::ops::Range<u32>) {
    ranks.for_each(|rank| _ = rig.send(closing(FIRST, rank, [1, 2], PublishOptions::default())));
}

fn extents(response: CatalogResponse) -> (Cursor, Vec<u32>) {
    let CatalogResponse::Announced(news) = response else { panic!("{response:?}") };
    (news.cursor, news.manifest.extents.iter().map(|extent| extent.index).collect())
}

#[test]
fn all_hosts_get_the_same_growing_batches_whenever_they_ask() {
    let mut rig = Rig::with_group(20);
    let early = rig.send(watch(Cursor::default()));
    store(&mut rig, 0..3);
    let first = rig.reply(early).unwrap().unwrap();
    assert_eq!(rig.ask(watch(Cursor::default())), Ok(first.clone()));
    let (cursor, announced) = extents(first);
    assert_eq!(announced, [0, 1]);

    let waiting = rig.send(watch(cursor));
    store(&mut rig, 3..9);
    let (cursor, announced) = extents(rig.reply(waiting).unwrap().unwrap());
    assert_eq!(announced, [2, 3, 4, 5, 6, 7]);

    // A straggling rank doesn't keep a short batch back.
    let waiting = rig.send(watch(cursor));
    assert_eq!(rig.reply(waiting), None);
    rig.pass(1, &[]);
    let (cursor, announced) = extents(rig.reply(waiting).unwrap().unwrap());
    assert_eq!(announced, [8]);

    let waiting = rig.send(watch(Cursor { count: u32::MAX, ..cursor }));
    store(&mut rig, 9..20);
    rig.confirm_all();
    assert_eq!(rig.reply(waiting), Some(Ok(CatalogResponse::Done)));
}

#[test]
fn deltas_are_announced_once_a_batch_is_full_and_more_seldom_to_many_hosts() {
    for (hosts, ticks) in [(4, 1), (120, 2)] {
        let (mut rig, CatalogRequest::Open(mut large)) = (Rig::new(), opening("a", 0, 1, 0)) else {
            unreachable!()
        };
        // It has 128 extents, of which four make a batch.
        large.declaration = Declaration::new(&[Shard::whole("w", DType::U8, &[4 << 30])], &[], 1).unwrap();
        rig.send(CatalogRequest::Open(large));
        let store = |rig: &mut Rig, indices: std::ops::Range<u32>| {
            let extents = indices.map(|index| (index, Placed { is_delta: true, ..placed([1, 2]) })).collect();
            rig.send(CatalogRequest::Receipt(Receipt { publish: FIRST, rank: 0, extents, closing: None }));
        };
        let waiting = Vec::from_iter((0..hosts).map(|_| rig.send(watch(Cursor::default()))))[0];
        store(&mut rig, 0..3);
        assert_eq!(rig.reply(waiting), None);
        store(&mut rig, 3..4);
        let (cursor, announced) = extents(rig.reply(waiting).unwrap().unwrap());
        assert_eq!(announced, [0, 1, 2, 3]);

        let waiting = rig.send(watch(cursor));
        store(&mut rig, 4..8);
        rig.tick(ticks - 1);
        assert_eq!(rig.reply(waiting), None);
        rig.tick(1);
        assert_eq!(extents(rig.reply(waiting).unwrap().unwrap()).1, [4, 5, 6, 7]);
    }
}

#[test]
fn whole_extents_wait_less_in_a_short_publish_to_few_hosts() {
    for (hosts, seconds, ticks) in [(4, 1, 2), (4, 8, 5), (200, 1, 5)] {
        let mut rig = Rig::with_group(20);
        (0..hosts).for_each(|_| _ = rig.send(watch(Cursor::default())));
        store(&mut rig, 0..2);
        let (cursor, _) = extents(rig.ask(watch(Cursor::default())).unwrap());
        rig.pass(seconds, &[]);
        let waiting = rig.send(watch(cursor));
        store(&mut rig, 2..3);
        rig.tick(ticks - 1);
        assert_eq!(rig.reply(waiting), None);
        rig.tick(1);
        assert_eq!(extents(rig.reply(waiting).unwrap().unwrap()).1, [2]);
    }
}
