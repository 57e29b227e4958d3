//! Which reader host takes each extent uncut, and cuts it for the others. See `journal/owners.md`.
//!
//! The plan levels three kinds of link: what the stores send, and what each host receives and sends. For deltas it
//! also levels the hosts' cores. It is a pure
//! function, so hosts that know the same fleet agree on it without talking.

use reshard_base::Result;

use crate::{Layout, Plan, codec};

const WHAT: &str = "a host's profile";
/// The share that stands for all of an extent.
const ALL: u16 = u16::MAX;
/// 2^32 over the golden ratio. Multiples of it spread any run or stride of numbers evenly.
const GOLDEN: u32 = 0x9e37_79b9;
/// A link costs its load to this power, so that the busiest one decides nearly alone.
const POWER: i32 = 8;
/// How often every extent's choice is made again, in the light of the others.
const PASSES: usize = 3;
/// A store's link counts this many times, since its extents must leave early enough to travel two more hops.
const STORE_HEADROOM: f64 = 2.0;
/// An owner keeps at most this many bytes of a publish.
pub const MAX_OWNED_BYTES: u64 = 1 << 30;
/// If whole extents don't fit in that, every host waits for the slowest of its owners' askers. A store's link then counts
/// only this many times, so that owners are used only where the stores would take far longer.
const STORE_HEADROOM_IF_OWNERS_OVERFLOW: f64 = 0.5;
/// Cutting a delta costs a store as much as sending this share of it, because its cores are the writers' too.
const CUTTING_AT_STORE: f64 = 0.5;
/// Cutting a delta costs an owner as much as sending this share of it.
const CUTTING_AT_OWNER: f64 = 0.1;
/// It costs the owner's cores as much as receiving or sending it this many times. See `journal/sparse-deadline.md`.
const CUTTING_IN_CORES: f64 = 2.0;
/// An extent that is wanted more often than this has a second owner, since stores couldn't stand in for the first.
const SECOND_OWNER_OVER: f64 = 3.0;
/// An extent's keeper needs it anyway, so it is the owner unless another host would cost less than this share.
const KEEPER_COSTS: f64 = 0.8;
/// With fewer extents than this for each set of twins, an extent has several owners, each for some of the sets.
const MIN_EXTENTS_PER_SET: usize = 2;

/// How much of each extent a host wants. It is all that a plan needs to know of the host's views.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Profile(Vec<u16>);

impl Profile {
    /// The profile of the demand that `plan` was made for.
    pub fn of(layout: &Layout, plan: &Plan) -> Self {
        let mut shares = vec![0; layout.extent_count() as usize];
        for (extent, staged) in plan.extents() {
            let share = ((staged.end - staged.start) * u64::from(ALL)).div_ceil(layout.extent(extent).len);
            shares[extent as usize] = share.min(ALL.into()) as u16;
        }
        Self(shares)
    }

    /// Its compressed form, which for a regular view has some tens of bytes.
    pub fn encode(&self) -> Vec<u8> {
        codec::pack(&self.0, WHAT).expect("a layout has too few extents to pass the limit")
    }

    /// Reads a profile for `layout`, distrusting it.
    pub fn decode(bytes: &[u8], layout: &Layout) -> Result<Self> {
        let shares: Vec<u16> = codec::unpack(bytes, WHAT)?;
        codec::ensure(shares.len() == layout.extent_count() as usize, WHAT, "it is of another layout")?;
        Ok(Self(shares))
    }

    /// The share of an extent that is wanted, from 0 to 1.
    pub fn share(&self, extent: u32) -> f64 {
        f64::from(self.0[extent as usize]) / f64::from(ALL)
    }
}

/// Hosts that want exactly the same. They take one copy between them, and relay it to each other.
#[derive(Clone, Debug)]
pub struct Twins {
    /// The hosts, numbered as the caller likes.
    pub hosts: Vec<u32>,
    /// What each of them wants.
    pub profile: Profile,
}

/// The hosts that cut one extent for the others.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ownership {
    /// The owner.
    pub first: u32,
    /// Who stands in for it. Without one, the stores do.
    pub second: Option<u32>,
    /// How many times over the other sets of twins want the extent.
    pub wanted_by_others: f32,
}

/// The reader hosts that are planned together, and the stores that serve them.
pub struct Fleet<'a> {
    /// The hosts, in an order on which they agree.
    pub sets: &'a [Twins],
    /// How many stores there are.
    pub stores: u32,
    /// How many fleets like this one they serve.
    pub parts: u32,
    /// Whether extents travel as deltas, which are dear to cut.
    pub takes_patches: bool,
    /// For each extent, the host that keeps it, if that is one of these. It may be empty.
    pub keepers: &'a [Option<u32>],
}

impl Fleet<'_> {
    /// For each extent, whom the set of twins at `asker` asks for it, or `None` for the stores.
    pub fn owners(&self, layout: &Layout, asker: usize) -> Vec<Option<Ownership>> {
        let extents = layout.extent_count() as usize;
        let copies = (MIN_EXTENTS_PER_SET * self.sets.len()).div_ceil(extents.max(1));
        let copies = copies.min(self.sets.len() / 2).max(1);
        let sets: Vec<_> = self.sets.iter().skip(asker % copies).step_by(copies).collect();
        let mut links = Links::new(self, layout, sets, copies);
        let mut order: Vec<u32> = (0..extents as u32).collect();
        order.sort_unstable_by_key(|extent| extent.wrapping_mul(GOLDEN));
        let mut owners = Vec::from_iter((0..extents as u32).map(|extent| links.keeper(extent)));
        (0..).zip(&owners).for_each(|(extent, owner)| links.add(extent, *owner, 1.0));
        for &extent in std::iter::repeat_n(&order, PASSES).flatten() {
            let owner = &mut owners[extent as usize];
            links.add(extent, *owner, -1.0);
            *owner = links.cheapest(extent);
            links.add(extent, *owner, 1.0);
        }
        (0..).zip(owners).map(|(extent, owner)| Some(links.ownership(extent, owner?))).collect()
    }
}

/// One host's link and cores.
struct Host<'a> {
    number: u32,
    profile: &'a Profile,
    receives: f64,
    sends: f64,
    /// The deltas that it cuts.
    cuts: f64,
}

/// The load of a host's cores. One that receives and sends as much as its link can carry, and cuts nothing, fills them.
fn load_of_cores(receives: f64, sends: f64, cuts: f64) -> f64 {
    (receives + sends + CUTTING_IN_CORES * cuts) / 2.0
}

/// The loads of all links, in multiples of the largest demand.
struct Links<'a> {
    hosts: Vec<Host<'a>>,
    /// For each extent, its length and what all sets of twins want of it together.
    extents: Vec<(f64, f64)>,
    /// How many stores' links this fleet has to itself, and what one of them sends.
    stores: f64,
    store_sends: f64,
    headroom: f64,
    takes_patches: bool,
    keepers: &'a [Option<u32>],
}

impl<'a> Links<'a> {
    /// The loads before any extent is counted in.
    fn new(fleet: &Fleet<'a>, layout: &Layout, sets: Vec<&'a Twins>, copies: usize) -> Self {
        let lens: Vec<_> =
            (0..layout.extent_count()).map(|extent| layout.extent(extent).len as f64).collect();
        let demand =
            |set: &Twins| (0..).zip(&lens).map(|(extent, len)| set.profile.share(extent) * len).sum();
        let demands: Vec<f64> = sets.iter().map(|set| demand(set)).collect();
        let unit = demands.iter().copied().fold(1.0, f64::max);
        let mut hosts = Vec::new();
        for (set, demand) in sets.iter().zip(demands) {
            let (profile, receives) = (&set.profile, demand / unit);
            let sends = receives * (1.0 - 1.0 / set.hosts.len() as f64);
            hosts.extend(set.hosts.iter().map(|&number| Host {
                number,
                profile,
                receives,
                sends,
                cuts: 0.0,
            }));
        }
        let describe = |(extent, len): (u32, &f64)| {
            (len / unit, len / unit * sets.iter().map(|set| set.profile.share(extent)).sum::<f64>())
        };
        let all_stores = f64::from(fleet.stores.max(1));
        let overflows = !fleet.takes_patches && layout.bytes() / hosts.len() as u64 > MAX_OWNED_BYTES;
        Self {
            headroom: if overflows { STORE_HEADROOM_IF_OWNERS_OVERFLOW } else { STORE_HEADROOM },
            hosts,
            extents: (0..).zip(&lens).map(describe).collect(),
            stores: all_stores / f64::from(fleet.parts.max(1)) / copies as f64,
            // A store's host also sends the second copy of what its writers publish.
            store_sends: layout.bytes() as f64 / unit / all_stores,
            takes_patches: fleet.takes_patches,
            keepers: fleet.keepers,
        }
    }

    fn keeps(&self, extent: u32, host: &Host<'_>) -> bool {
        self.keepers.get(extent as usize) == Some(&Some(host.number))
    }

    /// The place of the extent's keeper, if that wants some of it.
    fn keeper(&self, extent: u32) -> Option<usize> {
        self.wanting(extent).find(|(_, host)| self.keeps(extent, host)).map(|(place, _)| place)
    }

    /// What the stores send of an extent, with their cutting counted as bytes.
    fn sent_by_stores(&self, extent: u32, is_owned: bool) -> f64 {
        let (len, wanted) = self.extents[extent as usize];
        match is_owned {
            true => len,
            false if self.takes_patches && wanted > 0.0 => wanted + CUTTING_AT_STORE * len,
            false => wanted,
        }
    }

    /// What a host receives and sends beyond its own demand if it owns an extent.
    fn burden(&self, extent: u32, host: &Host<'_>) -> (f64, f64) {
        let (len, wanted) = self.extents[extent as usize];
        let (own, cutting) = (host.profile.share(extent) * len, CUTTING_AT_OWNER * len);
        (len - own, wanted - own + if self.takes_patches { cutting } else { 0.0 })
    }

    /// Counts one extent's loads in, or out with a `sign` of -1.
    fn add(&mut self, extent: u32, owner: Option<usize>, sign: f64) {
        self.store_sends += sign * self.sent_by_stores(extent, owner.is_some()) / self.stores;
        if let Some(owner) = owner {
            let (receives, sends) = self.burden(extent, &self.hosts[owner]);
            self.hosts[owner].receives += sign * receives;
            self.hosts[owner].sends += sign * sends;
            self.hosts[owner].cuts += sign * self.extents[extent as usize].0;
        }
    }

    /// The best owner of an extent that is counted out, unless asking the stores costs less.
    fn cheapest(&self, extent: u32) -> Option<usize> {
        let (mut least_link, mut best) = (f64::INFINITY, None::<(usize, f64)>);
        for (place, host) in self.wanting(extent) {
            let (receives, sends) = self.burden(extent, host);
            let link = rise(host.receives, receives) + rise(host.sends, sends);
            let more = load_of_cores(receives, sends, self.extents[extent as usize].0);
            let cores = rise(load_of_cores(host.receives, host.sends, host.cuts), more);
            let cost = if self.takes_patches { link + cores } else { link };
            let cost = if self.keeps(extent, host) { KEEPER_COSTS * cost } else { cost };
            least_link = least_link.min(link);
            best = best.filter(|(_, least)| *least <= cost).or(Some((place, cost)));
        }
        // Cores only choose among owners. However busy theirs are, a store's are the writers' too.
        let pays = least_link + self.cost_at_stores(extent, true) < self.cost_at_stores(extent, false);
        best.filter(|_| pays).map(|(owner, _)| owner)
    }

    fn cost_at_stores(&self, extent: u32, is_owned: bool) -> f64 {
        let sent = self.sent_by_stores(extent, is_owned);
        let link = self.stores * rise(self.headroom * self.store_sends, self.headroom * sent / self.stores);
        // However idle the stores' links are, their cores are busy while deltas come.
        link + if self.takes_patches { f64::from(POWER) * sent } else { 0.0 }
    }

    fn wanting(&self, extent: u32) -> impl Iterator<Item = (usize, &Host<'a>)> {
        self.hosts.iter().enumerate().filter(move |(_, host)| host.profile.share(extent) > 0.0)
    }

    /// One owner's extents have different seconds, so that its load spreads if it is slow.
    fn ownership(&self, extent: u32, owner: usize) -> Ownership {
        let ((len, wanted), first) = (self.extents[extent as usize], &self.hosts[owner]);
        let is_fit = |(place, host): &(usize, &Host<'_>)| {
            *place != owner && 2.0 * host.profile.share(extent) >= first.profile.share(extent)
        };
        let others: Vec<_> = match wanted > SECOND_OWNER_OVER * len {
            true => self.wanting(extent).filter(is_fit).map(|(_, host)| host.number).collect(),
            false => Vec::new(),
        };
        let second = (extent as usize).checked_rem(others.len()).map(|place| others[place]);
        let wanted_by_others = (wanted / len - first.profile.share(extent)) as f32;
        Ownership { first: first.number, second, wanted_by_others }
    }
}

/// How much a link's cost rises if `more` is added to its `load`.
fn rise(load: f64, more: f64) -> f64 {
    (load + more).powi(POWER) - load.powi(POWER)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DType, Declaration, Shard};

    /// Sixteen pairs of twins want a sixteenth of every extent, and sixteen want all of every sixteenth extent.
    #[test]
    fn hosts_that_want_little_of_each_extent_cut_some_of_the_deltas() {
        const RANKS: u32 = 1024;
        let declare = |rank: u32| {
            let shard = Shard::part("w", DType::U8, &[RANKS.into(), 4096], &[rank.into(), 0], &[1, 4096]);
            Declaration::new(&[shard], &[], RANKS).unwrap()
        };
        let layout = Layout::seal(&Vec::from_iter((0..RANKS).map(declare))).unwrap();
        let share = |set: u32, extent: u32| match set {
            ..16 => ALL / 16,
            _ => ALL * u16::from(extent % 16 == set % 16),
        };
        let twins = |set| Twins {
            hosts: vec![2 * set, 2 * set + 1],
            profile: Profile((0..RANKS).map(|extent| share(set, extent)).collect()),
        };
        let sets = Vec::from_iter((0..32).map(twins));
        let owners =
            Fleet { sets: &sets, stores: 32, parts: 1, takes_patches: true, keepers: &[] }.owners(&layout, 0);
        let of_columns =
            owners.iter().filter(|owners| owners.expect("stores cut nothing").first < 32).count();
        assert!((200..400).contains(&of_columns), "{of_columns}");
    }
}
