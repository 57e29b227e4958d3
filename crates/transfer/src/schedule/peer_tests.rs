//! How many peers each host of a large fleet has, by the product's own rosters, placement and routes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use reshard_base::{Hash, NodeId};
use reshard_plan::{DType, Declaration, Demand, Layout, Plan, Profile, Shard};
use reshard_rosters::Rosters;
use reshard_wire::{
    Copies, Located, Location, Peer, Place,
    message::{BUCKETS, Interest, Keepers, Reading, RosterKey, Tier},
    placement::{Sender, StoreEntry, Stores},
};

use super::{Owners, Routes};

const STORES: u32 = 128;
const RANKS: u32 = 8 * STORES;
/// Each rank has one row, which is one extent. Each host wants a block of columns.
const SHAPE: [u64; 2] = [RANKS as u64, 4096];

fn layout() -> Layout {
    let declare = |rank: u32| {
        let shard = Shard::part("w", DType::U8, &SHAPE, &[rank.into(), 0], &[1, SHAPE[1]]);
        Declaration::new(&[shard], &[], RANKS).unwrap()
    };
    Layout::seal(&Vec::from_iter((0..RANKS).map(declare))).unwrap()
}

/// Each trainer host has a store.
fn extents(is_delta: bool) -> Vec<Located> {
    let (name, place) = (|store: u64| format!("store{store}"), &Place::default());
    let entry = |store| {
        let peer = Peer { id: NodeId(store), address: name(store) };
        StoreEntry { peer, host: name(store), place: place.clone(), alive: true, process: 0 }
    };
    let stores = Stores((0..STORES.into()).map(entry).collect());
    let locate = |index: u32| {
        let writer = Sender { host: &name((index / 8).into()), place, hosts: STORES };
        let holders = stores.dealt(&writer, Copies::default(), index, index % 8).into_iter();
        let sources = holders.map(|id| Location { address: name(id.0), ..Location::default() }).collect();
        Located { index, digest: Hash::default(), sources, is_delta }
    };
    (0..RANKS).map(locate).collect()
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Story {
    /// A part wants only half of each extent, so it asks the keepers.
    SparseByKeepers,
    /// Each host wants nearly all.
    SparseByOwners,
    DenseSync,
    AllJoin,
}

/// The most peers of any host in both directions, if each parcel comes from its first source, and how many hosts take
/// an extent from the stores on average.
fn most_peers_and_copies(hosts: u64, story: Story) -> (usize, f64) {
    let (layout, extents, key) = (layout(), extents(story != Story::DenseSync), RosterKey::default());
    let (place, demands) = (Place::default(), 4);
    let takes_patches = matches!(story, Story::SparseByKeepers | Story::SparseByOwners);
    let step = if story == Story::SparseByOwners { 1 } else { SHAPE[1] / demands };
    let width = SHAPE[1] - (demands - 1) * step;
    let interest = |block| {
        let shard = Shard::part("w", DType::U8, &SHAPE, &[0, block * step], &[SHAPE[0], width]);
        let demand = Demand::of(&[shard]).unwrap();
        let profile =
            Some((layout.hash(), Profile::of(&layout, &Plan::new(&layout, &demand)).encode().into()));
        Interest { demand: demand.hash(), views: demand.hash(), profile, is_joining: story == Story::AllJoin }
    };
    let (interests, address) = (Vec::from_iter((0..demands).map(interest)), |host| format!("host{host:04}"));
    let mut rosters = Rosters::default();
    for host in 0..hosts {
        let reading =
            Reading { interest: interests[(host % demands) as usize].clone(), ..Reading::default() };
        rosters.note(NodeId(host), &address(host), &place, &key, &reading);
    }
    let count = hosts.min(256);
    let firsts = (0..BUCKETS as u64).map(|bucket| (bucket * 101 % count) as u8).collect();
    let keepers =
        Arc::new(Keepers { hosts: (0..count).map(address).collect(), firsts, ..Keepers::default() });
    let (mut peers, mut plans) = (BTreeMap::<String, BTreeSet<String>>::new(), BTreeMap::new());
    let mut meet = |one: &str, other: &str| {
        if one != other && peers.entry(one.into()).or_default().insert(other.into()) {
            peers.entry(other.into()).or_default().insert(one.into());
        }
    };
    let (weights, mut takers) = (vec![width as u32; extents.len()], BTreeSet::new());
    for host in 0..hosts {
        let (own, roster) =
            (address(host), rosters.roster(NodeId(host), &place, &key, STORES as usize).clone());
        let me = roster.members.iter().position(|member| member.address == own).unwrap();
        let plan = || Arc::new(Owners::plan(&roster, me, &keepers, &layout, takes_patches));
        let owners = plans.entry(roster.epoch).or_insert_with(plan).clone();
        let demand = interests[(host % demands) as usize].demand;
        let routes = Routes::new(roster, me, owners, demand, &weights, takes_patches);
        let mut routes = routes.with_keepers(keepers.clone(), place.clone(), true);
        routes.set_extents(&weights, (0..RANKS).map(|extent| extent..extent + 1));
        let mut sources = BTreeSet::new();
        for (parcel, extent) in (0..).zip(&extents) {
            let (tier, source) = routes.of(parcel, extent).next().unwrap();
            sources.insert(source);
            let taker = if tier == Tier::Store { &own } else { source };
            if tier != Tier::Relay && takers.insert((parcel, taker.to_owned())) {
                extent.addresses().for_each(|store| meet(taker, store));
            }
            sources.extend(routes.cutters(parcel..parcel + 1, extent).take_while(|_| takes_patches));
        }
        sources.into_iter().for_each(|source| meet(&own, source));
    }
    let of_hosts = peers.iter().filter(|(address, _)| address.starts_with("host"));
    (of_hosts.map(|(_, peers)| peers.len()).max().unwrap(), takers.len() as f64 / f64::from(RANKS))
}

#[test]
fn no_host_among_1024_has_150_peers() {
    // The stores serve a keeper, an owner in each part, or a twin of each set. A parcel between two twins' shares goes to both.
    let copies = [
        (Story::SparseByKeepers, 1.0),
        (Story::SparseByOwners, 16.0),
        (Story::DenseSync, 33.0),
        (Story::AllJoin, 1.0),
    ];
    for (story, most_copies) in copies {
        let (peers, copies) = most_peers_and_copies(1024, story);
        println!("{story:?}: {peers} peers, {copies} copies");
        assert!(peers < 150 && copies <= most_copies);
    }
}
