//! Each parcel's sources, best first: the twin that relays it, its extent's owner, and the extent's holders.
//!
//! A route is a hint. Any source can serve any asker or say that it can't, so a stale roster costs time and no byte.

use std::{collections::BTreeMap, sync::Arc};

use reshard_base::Hash;
use reshard_plan::{Fleet, Layout, Ownership, Profile, Twins};

use super::{Windows, deal};
use crate::{
    Located,
    message::{Member, Roster, Tier},
};

/// The most requests for packed bytes that are out to stores. Twins share this, so that their first parcels arrive
/// early and they have something to relay, but each takes at least the second.
const STORE_WINDOW: usize = 16;
const MIN_STORE_WINDOW: usize = 4;
/// The most requests for packed bytes that are out to owners, and to relays.
const HOST_WINDOW: usize = 20;
/// The most requests for patches that are out to each tier. They are short, and spend most of their time waiting.
const PATCH_WINDOW: usize = 48;
/// The most requests that are out to one source.
const SOURCE_WINDOW: usize = 8;

/// What tells a member's twins from other hosts.
fn twin_key(roster: &Roster, member: &Member, takes_patches: bool) -> Option<(Hash, u8)> {
    let interest = roster.interests.get(member.interest as usize)?;
    Some((if takes_patches { interest.views } else { interest.demand }, member.set))
}

/// For each extent of one layout, the members of a roster that one of them asks to cut it.
#[derive(Debug, Default)]
pub struct Owners(Vec<Option<Ownership>>);

impl Owners {
    /// Plans for the member at `me`. It takes some milliseconds, and doesn't depend on who is slow.
    pub fn plan(roster: &Roster, me: usize, layout: &Layout, takes_patches: bool) -> Self {
        let mut by_key = BTreeMap::<_, (Vec<u32>, Option<Profile>)>::new();
        for (number, member) in (0..).zip(&roster.members) {
            let Some(key) = twin_key(roster, member, takes_patches) else { continue };
            let (hosts, profile) = by_key.entry(key).or_default();
            hosts.push(number);
            if let (None, Some((of, bytes))) = (&profile, &roster.interests[member.interest as usize].profile)
            {
                *profile = (*of == layout.hash()).then(|| Profile::decode(bytes, layout).ok()).flatten();
            }
        }
        let sets =
            by_key.into_values().filter_map(|(hosts, profile)| Some(Twins { hosts, profile: profile? }));
        let sets: Vec<_> = sets.collect();
        // A host on its own has nobody to cut for.
        let is_alone = sets.iter().map(|set| set.hosts.len()).sum::<usize>() < 2;
        let asker = sets.iter().position(|set| set.hosts.contains(&(me as u32))).filter(|_| !is_alone);
        let fleet = Fleet { sets: &sets, stores: roster.stores, parts: roster.parts, takes_patches };
        Self(asker.map(|asker| fleet.owners(layout, asker)).unwrap_or_default())
    }
}

/// The routes of one transfer's parcels on one host.
#[derive(Debug, Default)]
pub struct Routes {
    roster: Arc<Roster>,
    me: usize,
    owners: Arc<Owners>,
    /// The members that make the same transfer, this host among them.
    twins: Vec<usize>,
    /// For each parcel, the places among the twins of its relay and of the one that stands in for that.
    relays: Vec<[u32; 2]>,
    takes_patches: bool,
    /// Whether a delta is enough for this host, cut or uncut.
    has_base: bool,
}

impl Routes {
    /// The routes of a host that asks only the stores.
    pub fn direct(takes_patches: bool) -> Self {
        Self { takes_patches, has_base: takes_patches, ..Self::default() }
    }

    /// Says whether a delta is enough for a transfer that takes no patches, as it is for an owner.
    pub fn with_base(self, has_base: bool) -> Self {
        Self { has_base, ..self }
    }

    /// The routes of the member at `me`. `key` is the hash of the transfer's demand, or of its views if it takes
    /// patches, and `weights` are its parcels'.
    pub fn new(
        roster: Arc<Roster>,
        me: usize,
        owners: Arc<Owners>,
        key: Hash,
        weights: &[u32],
        takes_patches: bool,
    ) -> Self {
        let key = Some((key, roster.members[me].set));
        let is_twin = |member: &usize| twin_key(&roster, &roster.members[*member], takes_patches) == key;
        let mut twins: Vec<_> = (0..roster.members.len()).filter(is_twin).collect();
        let place = twins.iter().position(|twin| *twin == me);
        if place.is_none() {
            twins.clear();
        }
        let relays = place.map(|place| deal(weights, twins.len(), place)).unwrap_or_default();
        // The plan is for the host's whole demand. For a part of that, whole extents would mostly be taken in vain.
        let owners = if place.is_some() || takes_patches { owners } else { Arc::default() };
        Self { roster, me, owners, twins, relays, takes_patches, has_base: takes_patches }
    }

    fn is_fit(&self, member: &usize) -> bool {
        !self.roster.members[*member].is_slow
    }

    /// Other hosts take a delta as patches, so for a host that needs all the bytes nobody owns it.
    fn ownership(&self, extent: &Located) -> Option<Ownership> {
        self.owners.0.get(extent.index as usize)?.filter(|_| self.takes_patches || !extent.is_delta)
    }

    /// If this host owns the extent, how many times over hosts other than its twins will ask it for that.
    pub fn owns(&self, extent: &Located) -> Option<f32> {
        let own =
            self.ownership(extent).filter(|owners| owners.first as usize == self.me && self.is_fit(&self.me));
        own.map(|owners| owners.wanted_by_others)
    }

    /// This host's address, if it has a place in a roster.
    pub fn me(&self) -> Option<&str> {
        self.roster.members.get(self.me).map(|member| member.address.as_str())
    }

    /// Everyone who may be asked to cut the extent, whoever is slow, but for the holders that are asked after the first.
    pub fn cutters<'a>(&'a self, extent: &'a Located) -> impl Iterator<Item = &'a str> {
        let owners = self.ownership(extent).into_iter().flat_map(|it| [Some(it.first), it.second]).flatten();
        let owners = owners.map(|member| self.roster.members[member as usize].address.as_str());
        owners.chain(extent.addresses_for(self.has_base).take(1))
    }

    /// A parcel's sources, best first.
    pub fn of<'a>(&'a self, parcel: u32, extent: &'a Located) -> impl Iterator<Item = (Tier, &'a str)> {
        let ownership = self.ownership(extent);
        let owner = ownership.map(|owners| owners.first as usize).filter(|member| self.is_fit(member));
        let second = ownership.and_then(|owners| owners.second).map(|member| member as usize);
        let relays = self.relays.get(parcel as usize).map(|places| places.map(|at| self.twins[at as usize]));
        // This host asks no twin that comes after itself until all else has failed: it may still reach one that can
        // reach a store.
        let relays = relays.as_ref().map_or(&[][..], |relays| relays);
        let before = relays.iter().position(|twin| *twin == self.me).unwrap_or(relays.len());
        let as_relay = |twin: &usize| (*twin != self.me && self.is_fit(twin)).then_some((Tier::Relay, *twin));
        let mut first: Vec<_> = relays[..before].iter().filter_map(as_relay).collect();
        let last: Vec<_> = relays[before..].iter().filter_map(as_relay).collect();
        // A twin that has cut the patches is a hop nearer than any relay. Packed bytes are dealt more finely than extents.
        let is_near = |owner: usize| owner == self.me || self.takes_patches && self.twins.contains(&owner);
        if let Some(owner) = owner {
            first.retain(|(_, relay)| !is_near(owner) || *relay != owner);
            first.insert(if is_near(owner) { 0 } else { first.len() }, (Tier::Owner, owner));
        }
        first.extend(second.filter(|member| self.is_fit(member)).map(|member| (Tier::Owner, member)));
        let address = |(tier, member): (Tier, usize)| (tier, self.roster.members[member].address.as_str());
        let stores = extent.addresses_for(self.has_base).map(|holder| (Tier::Store, holder));
        first.into_iter().map(address).chain(stores).chain(last.into_iter().map(address))
    }

    /// The hosts that may be sources, beginning with the one after this host.
    pub fn ring(&self) -> impl Iterator<Item = (Tier, &str)> {
        let count = self.roster.members.len();
        let members = (1..=count).map(move |step| (self.me + step) % count);
        let owners =
            members.clone().filter(|_| !self.owners.0.is_empty()).map(|member| (Tier::Owner, member));
        let relays = members.filter(|member| self.twins.contains(member)).map(|member| (Tier::Relay, member));
        owners.chain(relays).map(|(tier, member)| (tier, self.roster.members[member].address.as_str()))
    }

    /// How many requests may be out while `located` of the transfer's `parcels` have known holders.
    pub fn windows(&self, located: usize, parcels: usize) -> Windows {
        if self.takes_patches {
            // All askers begin with the same holder, so that only that one decodes the delta.
            return Windows {
                tiers: [PATCH_WINDOW; 3],
                per_source: SOURCE_WINDOW,
                spreads_over_holders: false,
            };
        }
        // While only some parcels are located, only a few hosts have work. Every asker would fill its window from
        // those few, and be stuck in their queues when the rest come.
        let opening =
            |hosts: usize| (HOST_WINDOW * located).div_ceil(hosts.min(parcels).max(1)).min(HOST_WINDOW);
        let shared = |window: usize| (window / self.twins.len().max(1)).max(MIN_STORE_WINDOW);
        let tiers =
            [shared(STORE_WINDOW), shared(opening(self.roster.members.len())), opening(self.twins.len())];
        Windows { tiers, per_source: SOURCE_WINDOW, spreads_over_holders: true }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_that_reads_whole_owns_no_delta() {
        let member = Member { address: "h0".into(), interest: 0, set: 0, is_slow: false };
        let roster = Arc::new(Roster { members: vec![member], ..Roster::default() });
        let owners =
            Arc::new(Owners(vec![Some(Ownership { first: 0, second: None, wanted_by_others: 1.0 })]));
        let owns = |takes_patches, is_delta| {
            let routes =
                Routes { roster: roster.clone(), owners: owners.clone(), ..Routes::direct(takes_patches) };
            routes
                .owns(&Located {
                    index: 0,
                    digest: Hash::default(),
                    sources: vec![Default::default(); 2],
                    is_delta,
                })
                .is_some()
        };
        assert_eq!([owns(true, true), owns(false, false), owns(false, true)], [true, true, false]);
    }
}
