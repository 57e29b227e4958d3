//! What the links carry for a whole version, found by following the product's own rosters and routes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rayon::prelude::*;
use reshard_base::{Hash, NodeId};
use reshard_plan::{Layout, Plan, Profile};
use reshard_rosters::Rosters;
use reshard_transfer::schedule::{Owners, Routes};
use reshard_wire::{
    Located,
    message::{Interest, Reading, Roster, RosterKey, Tier},
};

/// One demand, and how many hosts or lone readers have it.
pub struct Demanded {
    pub hash: Hash,
    pub members: u64,
    pub plan: Plan,
}

/// Bytes for one version.
#[derive(Default)]
pub struct Traffic {
    pub stores_send: u64,
    /// The most that one reader host sends, and the most that one receives.
    pub host_sends: u64,
    pub host_receives: u64,
}

/// One host's share of the traffic.
#[derive(Default)]
struct Asked {
    from_stores: u64,
    /// By the number of the source.
    from_hosts: BTreeMap<usize, u64>,
    /// Each extent that an owner has to take for it, with that owner.
    owned: BTreeSet<(usize, u32)>,
}

impl Traffic {
    /// The traffic if each parcel comes from its first source. Hosts share work only inside their sites.
    pub fn of_sites<'a>(layout: &Layout, sites: impl Iterator<Item = &'a [Demanded]>, stores: usize) -> Self {
        sites.map(|demands| Self::of(layout, demands, stores)).fold(Self::default(), |all, site| Self {
            stores_send: all.stores_send + site.stores_send,
            host_sends: all.host_sends.max(site.host_sends),
            host_receives: all.host_receives.max(site.host_receives),
        })
    }

    fn of(layout: &Layout, demands: &[Demanded], stores: usize) -> Self {
        let hosts: Vec<_> =
            demands.iter().flat_map(|it| std::iter::repeat_n(it, it.members as usize)).collect();
        let places = places(layout, demands, stores);
        let ask = |(host, (roster, me, owners)): (usize, _)| ask(hosts[host], host, roster, me, owners);
        let asked: Vec<Asked> = places.into_par_iter().enumerate().map(ask).collect();
        let (mut sends, mut receives) = (vec![0; hosts.len()], vec![0; hosts.len()]);
        let mut stores_send = asked.iter().map(|asked| asked.from_stores).sum();
        for (host, asked) in asked.iter().enumerate() {
            receives[host] += asked.from_stores + asked.from_hosts.values().sum::<u64>();
            asked.from_hosts.iter().for_each(|(source, bytes)| sends[*source] += bytes);
        }
        for (owner, extent) in BTreeSet::from_iter(asked.iter().flat_map(|asked| &asked.owned)) {
            stores_send += layout.extent(*extent).len;
            receives[*owner] += layout.extent(*extent).len;
        }
        let most = |bytes: Vec<u64>| bytes.into_iter().max().unwrap_or(0);
        Self { stores_send, host_sends: most(sends), host_receives: most(receives) }
    }
}

/// Each host's roster, its place in that, and its owners. A host's address is its number.
fn places(layout: &Layout, demands: &[Demanded], stores: usize) -> Vec<(Arc<Roster>, usize, Arc<Owners>)> {
    let (mut rosters, key, mut count) = (Rosters::default(), RosterKey::default(), 0);
    for Demanded { hash, members, plan } in demands {
        let profile = Some((layout.hash(), Profile::of(layout, plan).encode().into()));
        let reading = Reading {
            interest: Interest { is_joining: false, demand: *hash, views: *hash, profile },
            ..Reading::default()
        };
        (count..count + members).for_each(|host| {
            rosters.note(NodeId(host), &host.to_string(), &Default::default(), &key, &reading)
        });
        count += members;
    }
    let place = |host: u64| {
        let roster = rosters.roster(NodeId(host), &Default::default(), &key, stores).clone();
        let me = roster.members.iter().position(|member| member.address == host.to_string());
        (roster, me.expect("a host is in its roster"))
    };
    let places: Vec<_> = (0..count).map(place).collect();
    // Twins get the same plan.
    let set = |(roster, me): &(Arc<Roster>, usize)| {
        (roster.epoch, roster.members[*me].interest, roster.members[*me].set)
    };
    let sets: BTreeMap<_, _> = places.iter().map(|place| (set(place), place)).collect();
    let plan = |(set, (roster, me)): (_, &(Arc<Roster>, usize))| {
        (set, Arc::new(Owners::plan(roster, *me, &Default::default(), layout, false)))
    };
    let plans: BTreeMap<_, _> = sets.into_par_iter().map(plan).collect();
    places.iter().map(|place| (place.0.clone(), place.1, plans[&set(place)].clone())).collect()
}

fn ask(
    Demanded { hash, plan, .. }: &Demanded,
    host: usize,
    roster: Arc<Roster>,
    me: usize,
    owners: Arc<Owners>,
) -> Asked {
    let weights: Vec<_> = (0..plan.parcel_count()).map(|parcel| plan.parcel(parcel).len).collect();
    let (routes, mut asked) = (Routes::new(roster, me, owners, *hash, &weights, false), Asked::default());
    for (parcel, bytes) in (0..).zip(weights.into_iter().map(u64::from)) {
        let extent = Located {
            index: plan.parcel(parcel).extent,
            digest: Hash::default(),
            sources: vec![Default::default(); 2].into(),
            is_delta: false,
        };
        let (tier, address) = routes.of(parcel, &extent).next().expect("a route ends at the stores");
        let Ok(source) = address.parse() else {
            asked.from_stores += bytes;
            continue;
        };
        asked.owned.extend((tier == Tier::Owner).then_some((source, extent.index)));
        *asked.from_hosts.entry(source).or_default() += if source == host { 0 } else { bytes };
    }
    asked
}
