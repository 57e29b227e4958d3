use std::collections::BTreeSet;

use super::*;

/// Stores in racks of these sizes, whose ids don't follow the racks. A rack of one has no name.
fn stores(racks: &[usize]) -> Stores {
    let mut seats =
        Vec::from_iter((0..racks.len()).flat_map(|rack| (0..racks[rack]).map(move |at| (at, rack))));
    seats.sort_unstable();
    let entry = |(id, (_, rack)): (u64, (usize, usize))| StoreEntry {
        peer: Peer { id: NodeId(id), address: format!("a{id}") },
        host: format!("h{id}"),
        place: Place { site: None, rack: (racks[rack] > 1).then(|| format!("r{rack}").into()) },
        alive: true,
        process: 0,
    };
    Stores((0..).zip(seats).map(entry).collect())
}

/// Picks stores one after another, as a writer does.
fn pick(stores: &Stores, copies: Copies, extent: u32, preferred: &[NodeId]) -> Vec<NodeId> {
    let mut picked: Vec<&StoreEntry> = Vec::new();
    for _ in 0..copies.count() {
        let other_copies = &Vec::from_iter(picked.iter().map(|store| &store.place));
        let wish = Wish { near: &Place::default(), extent, preferred, other_copies, failed: &[] };
        picked.extend(stores.choose(&wish, |store| !picked.contains(&store), |_| false));
    }
    picked.into_iter().map(|store| store.peer.id).collect()
}

/// The holders of a whole version, of which each of these hosts writes 136 extents.
fn version(stores: &Stores, copies: Copies, hosts: std::ops::Range<u32>) -> Vec<Vec<NodeId>> {
    let count = hosts.len() as u32;
    let place = |extent| {
        let host = &format!("h{}", hosts.start + extent / 136);
        let writer = Sender { host, place: &Place::default(), hosts: count };
        pick(stores, copies, extent, &stores.dealt(&writer, copies, extent, extent % 136))
    };
    (0..count * 136).map(place).collect()
}

fn loads(stores: &Stores, version: &[Vec<NodeId>]) -> Vec<usize> {
    stores.0.iter().map(|store| version.iter().filter(|it| it.contains(&store.peer.id)).count()).collect()
}

#[test]
fn copies_are_in_different_racks_and_even_unless_one_rack_is_too_large() {
    let cases: [(&[usize], _, _); 13] = [
        (&[1; 32], 2, 272),
        (&[8], 2, 272),
        (&[16, 16], 2, 272),
        (&[8, 4, 3, 1], 2, 272),
        (&[3, 2, 1], 2, 272),
        (&[6, 2], 2, 546),
        (&[1; 16], 3, 408),
        (&[1; 3], 3, 408),
        (&[4, 4, 4], 3, 408),
        (&[5, 4, 4, 2, 1], 3, 408),
        (&[8, 8], 3, 408),
        (&[8, 4, 4], 3, 562),
        (&[8], 3, 408),
    ];
    for (racks, copies, most) in cases {
        let (stores, copies) = (stores(racks), Copies::new(copies).unwrap());
        let (count, judge) = (stores.0.len() as u32, Racks::new(&stores, |_| true));
        for hosts in [0..count, 100..100 + count] {
            let version = version(&stores, copies, hosts);
            assert!(version.iter().all(|it| it.len() == copies.count() && judge.crowded(it).is_none()));
            let loads = loads(&stores, &version);
            assert!(loads.iter().all(|load| *load <= most), "{racks:?}, {copies:?}: {loads:?}");
        }
    }
}

#[test]
fn a_lone_writer_keeps_one_copy_and_spreads_the_other_over_all_other_racks() {
    let stores = stores(&[2, 2, 2]);
    assert_eq!(loads(&stores, &version(&stores, Copies::TWO, 0..1)), [136, 34, 34, 0, 34, 34]);
}

#[test]
fn a_store_shares_extents_with_about_eight_others() {
    for (racks, pairs) in [(&[1; 32][..], 128), (&[8; 4], 128), (&[16; 2], 112)] {
        let version = version(&stores(racks), Copies::TWO, 0..32);
        assert_eq!(BTreeSet::from_iter(version.into_iter().map(BTreeSet::from_iter)).len(), pairs, "of 496");
    }
}

#[test]
fn copies_leave_the_writers_site_only_if_it_has_too_few_hosts() {
    let mut stores = stores(&[2, 2, 2]);
    [1, 2, 4, 5].into_iter().for_each(|at| stores.0[at].place.site = Some("far".into()));
    for hosts in [0..1, 9..10] {
        assert_eq!(loads(&stores, &version(&stores, Copies::TWO, hosts.clone())), [136, 0, 0, 136, 0, 0]);
        let loads = loads(&stores, &version(&stores, Copies::THREE, hosts));
        assert_eq!((loads[0], loads[3], loads.iter().sum()), (136, 136, 408));
    }
    assert_eq!(Racks::new(&stores, |_| true).crowded(&[NodeId(0), NodeId(3)]), None);
}

#[test]
fn a_dead_stores_chains_spread_over_the_racks_that_lack_them() {
    for (racks, hosts) in [(&[1; 32][..], 0..32), (&[1; 32], 100..132), (&[8; 4], 0..32)] {
        let before = version(&stores(racks), Copies::TWO, hosts);
        for dead in 0..32 {
            let mut stores = stores(racks);
            stores.0[dead].alive = false;
            let after =
                Vec::from_iter((0..).zip(&before).map(|(extent, it)| pick(&stores, Copies::TWO, extent, it)));
            let (loads, judge) = (loads(&stores, &after), Racks::new(&stores, |_| true));
            let moved = before.iter().zip(&after).filter(|(old, new)| old != new).count();
            assert_eq!((loads[dead], moved), (0, 272), "no others move");
            assert!(after.iter().all(|holders| judge.crowded(holders).is_none()));
            assert!(loads.iter().all(|load| *load < 272 + 18), "the mean gain is 9: {racks:?}, {loads:?}");
        }
    }
}

/// The holders of a new extent, which is the `turn`th of its host.
fn place(stores: &Stores, (host, hosts): (&str, u32), extent: u32, turn: u32) -> Vec<NodeId> {
    let writer = Sender { host, place: &Place::default(), hosts };
    pick(stores, Copies::TWO, extent, &stores.dealt(&writer, Copies::TWO, extent, turn))
}

#[test]
fn a_few_extents_of_each_host_stay_there_and_spread_evenly() {
    let stores = stores(&[1; 32]);
    let version =
        Vec::from_iter((0..256).map(|at| place(&stores, (&format!("h{}", at / 8), 32), at, at % 8)));
    assert!((0..).zip(&version).all(|(extent, holders)| holders[0] == NodeId(extent / 8)));
    assert_eq!(loads(&stores, &version), [16; 32]);
}

#[test]
fn a_lone_host_without_a_store_spreads_both_copies() {
    let stores = stores(&[1; 4]);
    let version = Vec::from_iter((0..256).map(|at| place(&stores, ("elsewhere", 1), at, at % 8)));
    assert_eq!(loads(&stores, &version), [128; 4]);
}

#[test]
fn a_dead_store_gets_no_new_extent_and_moves_no_other() {
    let (all_alive, mut one_dead) = (stores(&[1; 4]), stores(&[1; 4]));
    one_dead.0[1].alive = false;
    for turn in 0..3 {
        let [before, after] = [&all_alive, &one_dead].map(|stores| place(stores, ("h0", 1), 0, turn));
        assert_eq!((after[0], after[1] == before[1]), (NodeId(0), before[1] != NodeId(1)));
    }
}

#[test]
fn a_rack_in_which_two_stores_have_failed_is_tried_last() {
    let stores = stores(&[4, 4]);
    let [here, there] = [0, 1].map(|at| &stores.0[at].place);
    let next = |failed: &[&Place]| {
        let wish = Wish { near: here, extent: 0, preferred: &[], other_copies: &[here], failed };
        &stores.choose(&wish, |_| true, |_| false).unwrap().place
    };
    assert_eq!([next(&[there]), next(&[there, there])], [there, here]);
}
