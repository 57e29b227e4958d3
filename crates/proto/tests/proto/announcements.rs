//! What hosts that wait for the next version are told before it commits.

use reshard_proto::{
    PublishOptions,
    message::{CatalogRequest, CatalogResponse, Cursor},
};

use crate::rig::{FIRST, MODEL, Rig, closing};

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
