//! Each parcel's sources, best first: the twin that relays it, its extent's owner and keeper, and the extent's holders.
//!
//! A route is a hint. Any source can serve any asker or say that it can't, so a stale roster costs time and no byte.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use reshard_base::Hash;
use reshard_plan::{Fleet, Layout, Ownership, Profile, Twins};

use super::{Windows, deal::deal_in_lanes};
use reshard_wire::{
    Located, Place,
    message::{Keepers, Member, Roster, Tier, bucket_of},
};

/// The most requests for packed bytes that are out to stores. Twins share this, so that their first parcels arrive
/// early and they have something to relay, but each takes at least the second.
const STORE_WINDOW: usize = 16;
const MIN_STORE_WINDOW: usize = 4;
/// The most requests for packed bytes that are out to owners, and to relays.
const HOST_WINDOW: usize = 20;
/// They span so many extents, up to the second number, or those that wait for one extent would keep out all that have come.
const OWNED_EXTENTS_ASKED_FOR: usize = 8;
const MAX_HOST_WINDOW: usize = 64;
/// The most requests for patches that are out to each tier. They are short, and spend most of their time waiting.
const PATCH_WINDOW: usize = 48;
/// The most requests that are out to one source.
const SOURCE_WINDOW: usize = 8;
/// A fast link has as many requests for packed bytes out as it carries in this time, up to so many times the usual.
const WINDOW_LASTS: Duration = Duration::from_millis(25);
const MAX_WIDENING: f64 = 4.0;
/// A healthy host may be behind the others by this many extents that owners take whole, and by at most this share.
const SLACK_EXTENTS: f64 = 8.0;
const MAX_SLACK: f64 = 0.3;

/// With more stores than this, each twin relays and owns one run of extents, which come from a few of them. With fewer, its
/// share is spread over the model, so that no late writer's extents all wait for one link. See `journal/few-peers.md`.
const FEW_STORES: u32 = 48;

/// What tells a member's twins from other hosts.
fn twin_key(roster: &Roster, member: &Member, takes_patches: bool) -> Option<(Hash, u8)> {
    let interest =
        roster.interests.get(member.interest as usize).filter(|it| !(takes_patches && it.is_joining))?;
    Some((if takes_patches { interest.views } else { interest.demand }, member.set))
}

fn place_of(roster: &Roster, address: &str) -> Option<usize> {
    roster.members.binary_search_by(|member| member.address.as_str().cmp(address)).ok()
}

/// For each extent of one layout, the members of a roster that one of them asks to cut it.
#[derive(Debug, Default)]
pub struct Owners(Vec<Option<Ownership>>);

impl Owners {
    /// Plans for the member at `me`. It takes some milliseconds, and doesn't depend on who is slow.
    pub fn plan(roster: &Roster, me: usize, keepers: &Keepers, layout: &Layout, takes_patches: bool) -> Self {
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
        let keeper =
            |extent| Some(place_of(roster, keepers.first(extent).filter(|_| keepers.serve(false))?)? as u32);
        let keepers = &Vec::from_iter((0..layout.extent_count()).map(keeper));
        let fleet = Fleet { sets: &sets, stores: roster.stores, parts: roster.parts, takes_patches, keepers };
        let mut owners = Self(asker.map(|asker| fleet.owners(layout, asker)).unwrap_or_default());
        if roster.stores > FEW_STORES {
            sets.iter().for_each(|set| owners.gather_runs(&set.hosts, keepers, layout));
        }
        owners
    }

    /// Deals what some twins own anew, so that each has one run of it, and as many bytes as before. A keeper stays the owner
    /// of its extents, since it takes them anyway.
    fn gather_runs(&mut self, twins: &[u32], keepers: &[Option<u32>], layout: &Layout) {
        let (mut owned, mut shares) = (Vec::new(), vec![0; twins.len()]);
        for (extent, (ownership, keeper)) in (0..).zip(self.0.iter_mut().zip(keepers)) {
            let Some(ownership) = ownership.as_mut().filter(|it| Some(it.first) != *keeper) else { continue };
            let Ok(twin) = twins.binary_search(&ownership.first) else { continue };
            shares[twin] += layout.extent(extent).len;
            owned.push((ownership, layout.extent(extent).len));
        }
        let (mut twin, mut start, mut end) = (0, 0, shares[0]);
        for (ownership, len) in owned {
            while start + len / 2 >= end && twin + 1 < twins.len() {
                twin += 1;
                end += shares[twin];
            }
            let before = std::mem::replace(&mut ownership.first, twins[twin]);
            ownership.second =
                ownership.second.map(|second| if second == twins[twin] { before } else { second });
            start += len;
        }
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
    /// For each parcel, its relay and the twin that stands in for that.
    relays: Vec<[usize; 2]>,
    /// If this host is joining, the same among the twins that are too. The others take a sparse version as patches.
    joining_relays: Vec<[usize; 2]>,
    /// If most keepers are in other parts, the relays of the parcels that come from a keeper.
    keepers_relays: Vec<[usize; 2]>,
    /// The most parcels of one extent that has an owner.
    owned_parcels: usize,
    takes_patches: bool,
    /// Whether a delta is enough for this host, cut or uncut.
    has_base: bool,
    /// The keepers of this host's site, and its place.
    keepers: Arc<Keepers>,
    place: Place,
    asks_keepers_beside_stores: bool,
    absent_keeper: Option<String>,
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

    /// Leaves out a keeper that is known to be away.
    pub fn without(self, absent_keeper: Option<String>) -> Self {
        Self { absent_keeper, ..self }
    }

    /// Has a host at `place` ask its site's keepers before the stores. Unless they `can_cut` for this transfer, it asks
    /// them only for what must cross from another site.
    pub fn with_keepers(self, keepers: Arc<Keepers>, place: Place, can_cut: bool) -> Self {
        Self { asks_keepers_beside_stores: can_cut && keepers.serve(false), keepers, place, ..self }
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
        // The plan is for the host's whole demand. For a part of that, whole extents would mostly be taken in vain.
        let owners = if place.is_some() || takes_patches { owners } else { Arc::default() };
        let routes = Self { roster, me, owners, twins, ..Self::direct(takes_patches) };
        let lane = |parcel: usize| if routes.roster.stores > FEW_STORES { parcel as u32 } else { 0 };
        let deal = |members, place| deal_in_lanes(weights, members, place, lane);
        let [relays, joining_relays] = routes.deal_to_all_and_joiners(deal);
        Self { relays, joining_relays, ..routes }
    }

    /// Tells each extent's parcels. In a fleet of several parts, one twin then asks each keeper for the others.
    pub fn set_extents(&mut self, weights: &[u32], extents: impl Iterator<Item = Range<u32>> + Clone) {
        let owned = extents.clone().zip(&self.owners.0).filter(|(_, owners)| owners.is_some());
        self.owned_parcels = owned.map(|(parcels, _)| parcels.len()).max().unwrap_or(0);
        if self.roster.parts > 1 {
            let mut lanes = vec![0; weights.len()];
            for (extent, parcels) in (0..).zip(extents) {
                let keeper = self.keepers.firsts.get(bucket_of(extent)).copied().unwrap_or(0);
                parcels.for_each(|parcel| lanes[parcel as usize] = keeper.into());
            }
            let deal = |members, place| deal_in_lanes(weights, members, place, |parcel| lanes[parcel]);
            [self.keepers_relays, self.joining_relays] = self.deal_to_all_and_joiners(deal);
        }
    }

    /// The relays among all twins, and among those that are joining. There are none if this host isn't one of them.
    fn deal_to_all_and_joiners(&self, deal: impl Fn(usize, usize) -> Vec<[u32; 2]>) -> [Vec<[usize; 2]>; 2] {
        let Self { roster, twins, .. } = self;
        let is_joining = |twin: &usize| roster.interests[roster.members[*twin].interest as usize].is_joining;
        [twins, &Vec::from_iter(twins.iter().copied().filter(is_joining))].map(|twins| {
            let dealt = twins.iter().position(|twin| *twin == self.me).map(|place| deal(twins.len(), place));
            dealt.into_iter().flatten().map(|places| places.map(|at| twins[at as usize])).collect()
        })
    }

    fn is_fit(&self, member: &usize) -> bool {
        let Member { address, is_slow, .. } = &self.roster.members[*member];
        !is_slow && !self.keepers.is_slow(address)
    }

    /// Other hosts take a delta as patches, so for a host that needs all the bytes nobody owns it.
    fn ownership(&self, extent: &Located) -> Option<Ownership> {
        let owners = self.owners.0.get(extent.index as usize)?;
        owners.filter(|_| (self.takes_patches || !extent.is_delta) && !self.only_keepers_cross(extent))
    }

    fn only_keepers_cross(&self, extent: &Located) -> bool {
        self.keepers.serve(true) && extent.is_far_from(&self.place)
    }

    /// The host that cuts an extent for this one, and the host that stands in for that.
    fn hosts_for(&self, extent: &Located) -> [Option<(Tier, &str)>; 2] {
        let keeper = self.keepers.first(extent.index);
        let is_fit = |host: &&str| place_of(&self.roster, host).is_none_or(|member| self.is_fit(&member));
        if self.only_keepers_cross(extent) {
            // Even one that is marked slow comes first. A spare would fetch again what the first has.
            return [keeper, self.keepers.spares(extent.index).next()]
                .map(|host| Some((Tier::Keeper, host?)));
        }
        let ownership = self.ownership(extent);
        let [first, second] =
            [ownership.map(|it| it.first), ownership.and_then(|it| it.second)].map(|member| {
                let member = Some(member? as usize).filter(|member| self.is_fit(member))?;
                Some((Tier::Owner, self.roster.members[member].address.as_str()))
            });
        // Beside the stores a keeper fetches only deltas for an asker, so it lacks what is being published whole.
        let is_new = !self.takes_patches && !extent.is_delta && !self.owners.0.is_empty();
        match (first, keeper.filter(|_| self.asks_keepers_beside_stores && !is_new).filter(is_fit)) {
            (_, None) => [first, second],
            (Some((_, owner)), Some(keeper)) if owner != keeper => [first, Some((Tier::Keeper, keeper))],
            (_, Some(keeper)) => [Some((Tier::Keeper, keeper)), second.filter(|(_, host)| *host != keeper)],
        }
    }

    /// If the host at `me` keeps the extent, the host that cuts it, which may be the same.
    pub fn cutter_of_kept(&self, me: &str, extent: &Located) -> Option<(Tier, &str)> {
        (self.keepers.first(extent.index)? == me).then(|| self.hosts_for(extent)[0])?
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

    /// Everyone who may be asked to cut the extent's `parcels`, but for the holders that are asked after the first, or after
    /// two keepers. In a large fleet it leaves out the stores and the other parts' keepers that this host doesn't ask first.
    pub fn cutters<'a>(&'a self, parcels: Range<u32>, extent: &'a Located) -> impl Iterator<Item = &'a str> {
        let store = extent.addresses_for(self.has_base).next().filter(|_| !self.only_keepers_cross(extent));
        let is_large = self.roster.parts > 1 || self.roster.stores > FEW_STORES;
        let is_asked_first = move |host: &str| {
            parcels.clone().any(|it| self.of(it, extent).next().is_some_and(|it| it.1 == host))
        };
        let all = self.hosts_for(extent).into_iter().flatten().map(|(_, host)| host).chain(store);
        all.filter(move |host| !is_large || place_of(&self.roster, host).is_some() || is_asked_first(host))
    }

    /// A parcel's sources, best first.
    pub fn of<'a>(&'a self, parcel: u32, extent: &'a Located) -> impl Iterator<Item = (Tier, &'a str)> {
        let address = |member: usize| self.roster.members[member].address.as_str();
        let has_keeper = self.asks_keepers_beside_stores || self.only_keepers_cross(extent);
        let relays = self.joining_relays.get(parcel as usize).filter(|_| extent.is_delta && has_keeper);
        let [cutter, second] = self.hosts_for(extent);
        let of_keeper =
            self.keepers_relays.get(parcel as usize).filter(|_| matches!(cutter, Some((Tier::Keeper, _))));
        let relays = relays.or(of_keeper).or(self.relays.get(parcel as usize));
        // This host asks no twin that comes after itself until all else has failed: it may still reach one that can
        // reach a store.
        let relays = relays.map_or(&[][..], |relays| relays);
        let before = relays.iter().position(|twin| *twin == self.me).unwrap_or(relays.len());
        let as_relay =
            |twin: &usize| (*twin != self.me && self.is_fit(twin)).then(|| (Tier::Relay, address(*twin)));
        let mut first: Vec<_> = relays[..before].iter().filter_map(as_relay).collect();
        let last: Vec<_> = relays[before..].iter().filter_map(as_relay).collect();
        // A twin that has cut the patches is a hop nearer than any relay. Packed bytes are dealt more finely than extents.
        let is_near = |member: usize| member == self.me || self.takes_patches && self.twins.contains(&member);
        if let Some(cutter @ (_, host)) = cutter {
            let is_near = place_of(&self.roster, host).is_some_and(is_near);
            first.retain(|(_, relay)| !is_near || *relay != host);
            first.insert(if is_near { 0 } else { first.len() }, cutter);
        }
        first.extend(second);
        let more_spares =
            self.keepers.spares(extent.index).skip(1).filter(|_| self.only_keepers_cross(extent));
        first.extend(more_spares.map(|spare| (Tier::Keeper, spare)));
        first.retain(|(_, host)| Some(*host) != self.absent_keeper.as_deref());
        let stores = extent.addresses_for(self.has_base).map(|holder| (Tier::Store, holder));
        first.into_iter().chain(stores).chain(last)
    }

    /// The hosts that may be sources, beginning with the one after this host.
    pub fn ring(&self) -> impl Iterator<Item = (Tier, &str)> {
        let count = self.roster.members.len();
        let members = (1..=count).map(move |step| (self.me + step) % count);
        let owners =
            members.clone().filter(|_| !self.owners.0.is_empty()).map(|member| (Tier::Owner, member));
        let relays = members.filter(|member| self.twins.contains(member)).map(|member| (Tier::Relay, member));
        let hosts = &self.keepers.hosts;
        let (before, after) = hosts.split_at(hosts.partition_point(|host| Some(host.as_str()) <= self.me()));
        let keepers = after.iter().chain(before).map(|host| (Tier::Keeper, host.as_str()));
        owners
            .chain(relays)
            .map(|(tier, member)| (tier, self.roster.members[member].address.as_str()))
            .chain(keepers)
    }

    /// The [`Scheduler::slack`](super::Scheduler::slack) of a transfer of so many bytes.
    pub fn slack(&self, layout: &Layout, bytes: u64) -> f64 {
        let owned = (0..).zip(&self.owners.0).filter(|(_, owners)| owners.is_some() && !self.takes_patches);
        let longest = owned.map(|(extent, _)| layout.extent(extent).len).max().unwrap_or(0);
        (SLACK_EXTENTS * longest as f64 / bytes.max(1) as f64).min(MAX_SLACK)
    }

    /// How many requests may be out while `located` of the transfer's `parcels` have known holders, on a link that has
    /// carried so many of them in a second.
    pub fn windows(&self, located: usize, parcels: usize, parcels_per_s: f64) -> Windows {
        if self.takes_patches {
            // All askers begin with the same holder, so that only that one decodes the delta.
            return Windows {
                tiers: [PATCH_WINDOW; 4],
                per_source: SOURCE_WINDOW,
                spreads_over_holders: false,
            };
        }
        // While only some parcels are located, only a few hosts have work. Every asker would fill its window from
        // those few, and be stuck in their queues when the rest come.
        let window = (OWNED_EXTENTS_ASKED_FOR * self.owned_parcels).clamp(HOST_WINDOW, MAX_HOST_WINDOW);
        let opening = |hosts: usize| (window * located).div_ceil(hosts.min(parcels).max(1)).min(window);
        let shared = |window: usize| (window / self.twins.len().max(1)).max(MIN_STORE_WINDOW);
        let cutters = shared(opening(self.roster.members.len()));
        let tiers = [shared(STORE_WINDOW), cutters, cutters, opening(self.twins.len())];
        let widening = parcels_per_s * WINDOW_LASTS.as_secs_f64() / STORE_WINDOW as f64;
        let widened = |window: usize| (window as f64 * widening.clamp(1.0, MAX_WIDENING)) as usize;
        // A host's only twin relays half of its parcels.
        let per_source = widened(SOURCE_WINDOW + window - HOST_WINDOW);
        Windows { tiers: tiers.map(widened), per_source, spreads_over_holders: true }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_keeper_of_a_far_site_is_still_asked_first() {
        let members = [("h0", true), ("h1", false)].map(|(address, is_slow)| Member {
            address: address.into(),
            interest: 0,
            set: 0,
            is_slow,
        });
        let roster = Arc::new(Roster { members: members.into(), ..Roster::default() });
        let keepers = Arc::new(Keepers {
            hosts: vec!["h0".into(), "h1".into()],
            firsts: vec![0].into(),
            ..Keepers::default()
        });
        let extent = Located {
            index: 0,
            digest: Hash::default(),
            sources: vec![Default::default(); 2].into(),
            is_delta: true,
        };
        for takes_patches in [true, false] {
            let routes = Routes { roster: roster.clone(), ..Routes::direct(takes_patches) };
            let routes = routes.with_keepers(keepers.clone(), Place::new(Some("far"), None).unwrap(), true);
            assert_eq!(routes.of(0, &extent).next(), Some((Tier::Keeper, "h0")));
        }
    }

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
                    sources: vec![Default::default(); 2].into(),
                    is_delta,
                })
                .is_some()
        };
        assert_eq!([owns(true, true), owns(false, false), owns(false, true)], [true, true, false]);
    }
}
