//! The table of keepers for each model and site. See `journal/keepers.md`.
//!
//! A table is only a hint, and isn't logged. A new leader gives each host the buckets that it says it has.

mod deal;
mod far;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use deal::{Hand, deal};
use far::Far;
use reshard_base::{
    Hash,
    timing::{
        HEARTBEAT, KEEPER_LINGERS, KEEPERS_LEVEL_EVERY, MAX_HEARTBEAT_GAP, NODE_DEAD_AFTER, ROSTERS_SETTLE,
    },
};

use reshard_base::metered::Metered;
use reshard_catalog::Catalog;
use reshard_wire::{
    Place, PublishId, Time, VersionState,
    message::{
        BUCKETS, Buckets, FarKeeping, Fitness, Heartbeat, Interest, KeeperNews, Keepers, Keeping, Spares,
    },
};

/// The most keepers of one model at one site. It bounds a table, and how often hosts that come and go change that.
const MAX_KEEPERS: usize = 1 << u8::BITS;
/// A site with more distinct demands than this, or with longer profiles, is taken to want all of the model.
const MAX_PROFILES: usize = 64;
const MAX_PROFILE_BYTES: usize = 16 << 10;
/// Building a table takes a look at every host. So a table stands for this long for each full so many hosts, whatever changes.
const TABLE_STANDS: (Duration, usize) = (Duration::from_millis(25), 128);

/// A host that is silent for this long has missed a heartbeat.
const QUIET_AFTER: Duration = MAX_HEARTBEAT_GAP.saturating_add(HEARTBEAT);

type Address = Arc<str>;

#[derive(Debug)]
struct Host {
    has_memory: bool,
    filled: Buckets,
    publishes: Vec<PublishId>,
    interest: Option<Interest>,
    /// By the table's clock, when it was first heard.
    came: Duration,
    /// Whether it has missed a heartbeat.
    is_quiet: bool,
    /// Whether it had an earlier leader's table then.
    came_with_table: bool,
    /// Whether it has any table now.
    has_table: bool,
    rack: Option<Arc<str>>,
    far: FarKeeping,
}

/// One bucket's keeper, and the one before.
#[derive(Clone, Debug, Default)]
struct Seat {
    first: Option<Address>,
    former: Option<Address>,
}

/// The hosts of one site that read or keep one model.
#[derive(Debug, Default)]
struct Site {
    hosts: Metered<Address, Host>,
    /// Sorted.
    keepers: Vec<Address>,
    seats: Vec<Seat>,
    /// The time since it `began`, both by its region's clock.
    clock: Duration,
    began: Duration,
    /// By that clock, when filled buckets were last levelled.
    levelled: Duration,
    table: Option<Arc<Keepers>>,
    /// By that clock, when the table was built.
    built: Duration,
    /// Whether the hosts have changed since.
    has_changed: bool,
    /// All that its hosts have something of, and perhaps some that they have dropped since the last levelling.
    publishes: BTreeSet<PublishId>,
    /// As of the last tick: the table's epoch, whether all hosts had been heard, and the fate of those publishes.
    seen: (Option<u64>, bool, KeeperNews),
    /// Once any host has read from stores at another site.
    far: Option<Far>,
}

/// All the hosts of one site that keep anything.
#[derive(Debug, Default)]
struct Region {
    /// It runs only while some host is heard. So a site that is cut off finds its tables as it left them.
    clock: Duration,
    heard: Time,
    /// By that clock, when each host was last heard.
    hosts: Metered<Address, Duration>,
    models: Metered<String, Site>,
}

impl Region {
    /// Takes a host out of the tables of all models but those that it `keeps`.
    fn remove(&mut self, address: &str, keeps: impl Fn(&str) -> bool) {
        let others = self.models.scan_mut().iter_mut().filter(|(model, _)| !keeps(model));
        others.for_each(|(_, site)| site.remove(address));
    }
}

/// Who keeps what, by site and model.
#[derive(Debug, Default)]
pub struct Tables(BTreeMap<Option<Arc<str>>, Region>);

impl Tables {
    /// Takes a node out of the tables of the models that a complete heartbeat lacks, and of other sites.
    pub fn note_departures(&mut self, beat: &Heartbeat) {
        let address = beat.peer.address.as_str();
        for (site, region) in self.0.iter_mut().filter(|(_, region)| region.hosts.contains_key(address)) {
            region.remove(address, |model| *site == beat.place.site && beat.keeping.contains_key(model));
        }
    }

    /// Takes a node out of one model's table.
    pub fn leave(&mut self, place: &Place, address: &str, model: &str) {
        let site = self.0.get_mut(&place.site).and_then(|region| region.models.get_mut(model));
        site.into_iter().for_each(|site| site.remove(address));
    }

    /// Notes that a node which keeps anything lives.
    pub fn hear(&mut self, now: Time, place: &Place, address: &str) {
        let region = self.0.entry(place.site.clone()).or_default();
        region.clock += now.saturating_sub(std::mem::replace(&mut region.heard, now)).min(HEARTBEAT);
        match region.hosts.get_mut(address) {
            Some(heard) => *heard = region.clock,
            None => _ = region.hosts.insert(address.into(), region.clock),
        }
    }

    /// Notes what a node that was just heard keeps of a model. It gives the table, unless the host should stay with its own,
    /// and the fate of the host's publishes.
    pub fn news(
        &mut self,
        catalog: &Catalog,
        (place, address): (&Place, &str),
        model: &str,
        keeping: &Keeping,
        interest: Option<&Interest>,
    ) -> (Option<Arc<Keepers>>, KeeperNews) {
        let Region { clock, models, hosts, .. } = self.0.get_mut(&place.site).expect("the node was heard");
        let site = models.entry(model.to_owned()).or_insert_with(|| Site::new(*clock));
        site.clock = *clock - site.began;
        let is_quiet = |address: &str| hosts.get(address).is_none_or(|heard| *clock > *heard + QUIET_AFTER);
        (site.note((place, address), keeping, interest, is_quiet), fate(catalog, model, &keeping.publishes))
    }

    /// The publishes of a model that the readers at far sites have, or are loading.
    pub fn far_bases(&self, model: &str) -> impl Iterator<Item = PublishId> {
        self.0.values().filter_map(|region| region.models.get(model)?.far.as_ref()).flat_map(Far::bases)
    }

    /// Forgets the hosts that have fallen silent, levels the tables, and names the models that may have news.
    pub fn tick(&mut self, now: Time, catalog: &Catalog, mut note_change: impl FnMut(&str)) {
        self.0.retain(|_, region| {
            let clock = region.clock;
            let silent = region.hosts.scan_mut().extract_if(.., |_, heard| clock > *heard + NODE_DEAD_AFTER);
            Vec::from_iter(silent).iter().for_each(|(address, _)| region.remove(address, |_| false));
            region.models.retain(|model, site| {
                site.tick(clock);
                let epoch = site.table.as_ref().map(|table| table.epoch);
                let seen = (epoch, site.clock > ROSTERS_SETTLE, fate(catalog, model, &site.publishes));
                if site.has_changed || site.seen != seen {
                    site.seen = seen;
                    note_change(model);
                }
                !site.hosts.is_empty()
            });
            now <= region.heard + KEEPER_LINGERS
        });
    }
}

/// Which of these publishes are gone, and what that leaves. It has no table.
fn fate<'a>(
    catalog: &Catalog,
    model: &str,
    publishes: impl IntoIterator<Item = &'a PublishId>,
) -> KeeperNews {
    let gone = Vec::from_iter(publishes.into_iter().copied().filter(|it| is_gone(catalog, model, *it)));
    let versions = catalog.models.get(model).into_iter().flat_map(|it| it.versions.values().rev());
    let sound = versions.filter(|version| version.info.state != VersionState::Lost);
    let needless = gone.iter().copied().filter(|it| is_needless(sound.clone(), *it)).collect();
    KeeperNews { table: None, newest: newest(sound).filter(|_| !gone.is_empty()), gone, needless }
}

/// Another model's publish counts as gone, so the answer tells nothing of other scopes.
fn is_gone(catalog: &Catalog, model: &str, publish: PublishId) -> bool {
    let of_group = || Some(catalog.groups.get(&publish.group)?.sealed.model.as_str());
    catalog.is_dead(publish)
        || catalog.model_of(publish).or_else(of_group) != Some(model)
        || catalog.version_of(publish).is_some_and(|version| version.info.state == VersionState::Lost)
}

/// Whether the first of these versions that was published later has no delta. They come newest first.
fn is_needless<'a>(versions: impl Iterator<Item = &'a reshard_catalog::Version>, publish: PublishId) -> bool {
    let later =
        versions.filter(|it| it.info.reverted_to.is_none()).take_while(|it| it.info.publish > publish);
    later.last().is_some_and(|next| !next.extents.iter().any(|placed| placed.is_delta))
}

/// The latest publish of some versions, which come newest first. Only a revert has an earlier one than a version before it.
fn newest<'a>(versions: impl Iterator<Item = &'a reshard_catalog::Version>) -> Option<PublishId> {
    let mut newest = None;
    for version in versions {
        newest = newest.max(Some(version.info.publish));
        if version.info.reverted_to.is_none() {
            break;
        }
    }
    newest
}

impl Site {
    fn new(began: Duration) -> Self {
        Self { seats: vec![Seat::default(); BUCKETS], began, ..Self::default() }
    }

    fn remove(&mut self, address: &str) {
        let Some(host) = self.hosts.remove(address) else { return };
        self.has_changed = true;
        if let Some(far) = &mut self.far {
            far.replace_bases(&host.far, &FarKeeping::default());
            // If it is back before the next table, its seats still go to the spares that have their bytes.
            self.seats.iter_mut().for_each(|seat| _ = seat.first.take_if(|first| **first == *address));
        }
    }

    /// Gives the table, unless the host should stay with its own.
    fn note(
        &mut self,
        (place, address): (&Place, &str),
        keeping: &Keeping,
        interest: Option<&Interest>,
        is_quiet: impl Fn(&str) -> bool,
    ) -> Option<Arc<Keepers>> {
        // Only a node that has restarted loses its table.
        if keeping.epoch.is_none() && self.hosts.get(address).is_some_and(|host| host.has_table) {
            self.remove(address);
        }
        if !self.hosts.contains_key(address) {
            self.admit(address.into(), keeping);
        }
        keeping.far.as_deref().inspect(|told| self.note_far(address, told));
        let host = self.hosts.get_mut(address).expect("it was just admitted");
        if host.has_memory != keeping.has_memory || host.interest.as_ref() != interest {
            (host.has_memory, host.interest, self.has_changed) =
                (keeping.has_memory, interest.cloned(), true);
        }
        (host.filled, host.has_table) = (keeping.buckets.clone(), keeping.epoch.is_some());
        host.rack.clone_from(&place.rack);
        host.publishes.clone_from(&keeping.publishes);
        self.publishes.extend(&keeping.publishes);
        if host.came_with_table && self.clock <= ROSTERS_SETTLE {
            return None;
        }
        let stands = TABLE_STANDS.0 * (self.hosts.len() / TABLE_STANDS.1) as u32;
        if self.table.is_none() || self.has_changed && self.clock >= self.built + stands {
            self.hosts.scan_mut().iter_mut().for_each(|(address, host)| host.is_quiet = is_quiet(address));
            self.build(None);
        }
        self.table.clone()
    }

    fn note_far(&mut self, address: &str, told: &FarKeeping) {
        let host = self.hosts.get_mut(address).expect("it was admitted");
        self.has_changed |= self.far.is_none();
        let (far, before) =
            (self.far.get_or_insert_default(), std::mem::replace(&mut host.far, told.clone()));
        far.replace_bases(&before, told);
        for slow in told.slow.iter().filter(|slow| !before.slow.contains(slow)) {
            if let Some(keeper) = self.keepers.iter().find(|keeper| ***keeper == **slow) {
                self.has_changed |= far.note_slow(self.clock, address, keeper);
            }
        }
    }

    fn admit(&mut self, address: Address, keeping: &Keeping) {
        if let Some(far) = self.far.as_mut().filter(|_| keeping.epoch.is_none()) {
            far.forget(&address);
        }
        let is_spare = |bucket| keeping.far.as_ref().is_some_and(|far| far.spare_buckets.has(bucket));
        for bucket in (0..BUCKETS).filter(|bucket| keeping.buckets.has(*bucket) && !is_spare(*bucket)) {
            if !self.has_filled(&self.seats[bucket].first, bucket) {
                self.seats[bucket].first = Some(address.clone());
            }
        }
        let host = Host {
            has_memory: keeping.has_memory,
            filled: keeping.buckets.clone(),
            interest: None,
            came: self.clock,
            is_quiet: false,
            publishes: Vec::new(),
            came_with_table: keeping.epoch.is_some(),
            has_table: false,
            rack: None,
            far: FarKeeping::default(),
        };
        self.hosts.insert(address, host);
        self.has_changed = true;
    }

    fn has_filled(&self, address: &Option<Address>, bucket: usize) -> bool {
        address
            .as_ref()
            .and_then(|address| self.hosts.get(address))
            .is_some_and(|host| host.filled.has(bucket))
    }

    fn tick(&mut self, region_clock: Duration) {
        self.clock = region_clock - self.began;
        if self.clock >= self.levelled + KEEPERS_LEVEL_EVERY {
            self.publishes = self.hosts.values().flat_map(|host| &host.publishes).copied().collect();
            let last = std::mem::replace(&mut self.levelled, self.clock);
            self.build(Some(last));
        }
    }

    /// Empty buckets go to any keeper at once. Filled ones go only to hosts that had come by `veterans_until`, so that
    /// a newcomer isn't asked for what it is itself still loading.
    fn build(&mut self, veterans_until: Option<Duration>) {
        (self.built, self.has_changed) = (self.clock, false);
        self.choose_keepers();
        let fitness = self.fitness();
        let place = |address: &Option<Address>| {
            self.keepers
                .binary_search(address.as_ref()?)
                .ok()
                .filter(|place| fitness[*place] != Fitness::Slow)
        };
        let hosts = || self.keepers.iter().map(|address| &self.hosts[address]).zip(fitness.iter().copied());
        let hands = hosts().map(|(Host { filled, came, .. }, fitness)| Hand {
            filled,
            takes_filled: Some(*came) <= veterans_until,
            fitness,
        });
        // Hosts that have the last table turn to a bucket's spares in order. Another heir would fetch the same change again.
        let heir = |bucket: usize| {
            let spares = self.table.iter().flat_map(|table| table.spares(bucket as u32));
            spares
                .map(|spare| Some(spare.into()))
                .filter(|it| self.has_filled(it, bucket))
                .find_map(|it| place(&it))
        };
        let seated = |(bucket, seat): (usize, &Seat)| place(&seat.first).or_else(|| heir(bucket));
        let before = Vec::from_iter(self.seats.iter().enumerate().map(seated));
        let after = if self.keepers.is_empty() { Vec::new() } else { deal(&before, &Vec::from_iter(hands)) };
        let (mut seats, mut formers) = (vec![Seat::default(); BUCKETS], Vec::new());
        for (bucket, (&keeper, seat)) in after.iter().zip(&self.seats).enumerate() {
            let mut earlier =
                [&seat.first, &seat.former].into_iter().filter(|it| place(it).is_some_and(|it| it != keeper));
            // One that hasn't told of the bucket yet may have begun to fetch it.
            let former = earlier.clone().find(|it| self.has_filled(it, bucket));
            let former = former.or(earlier.next_back().filter(|_| veterans_until.is_none()));
            formers.push(former.and_then(place).unwrap_or(keeper) as u8);
            seats[bucket] =
                Seat { first: Some(self.keepers[keeper].clone()), former: former.cloned().flatten() };
        }
        let racks = hosts().map(|(host, fitness)| (host.rack.as_deref(), fitness));
        let table = Keepers {
            epoch: 0,
            spares: self.far.as_ref().map(|_| Spares::among(racks)),
            hosts: self.keepers.iter().map(|address| address.to_string()).collect(),
            firsts: after.into_iter().map(|keeper| keeper as u8).collect(),
            formers: formers.into(),
            profiles: self.profiles(),
        };
        (self.seats, self.table) = (seats, Some(table.with_its_epoch().into()));
    }

    /// Each keeper's. Beside the stores all are fit, since a host that one holds up asks a store.
    fn fitness(&mut self) -> Vec<Fitness> {
        let is_loading =
            |address: &Address| self.hosts[address].interest.as_ref().is_some_and(|it| it.is_joining);
        match &mut self.far {
            Some(far) => far.fitness(self.clock, &self.keepers, is_loading),
            None => vec![Fitness::Fit; self.keepers.len()],
        }
    }

    /// Those that have bytes come first, then those that are keepers already, and then those that came first. One that
    /// may be dying too takes no dead keeper's place.
    fn choose_keepers(&mut self) {
        let mut able = Vec::from_iter(self.hosts.iter().filter(|(_, host)| host.has_memory));
        able.sort_by_cached_key(|(address, host)| {
            let is_new = self.keepers.binary_search(address).is_err();
            (host.filled == Buckets::default(), is_new, is_new && host.is_quiet, host.came)
        });
        self.keepers = able.into_iter().take(MAX_KEEPERS).map(|(address, _)| address.clone()).collect();
        self.keepers.sort();
    }

    fn profiles(&self) -> Option<Vec<Option<(Hash, Bytes)>>> {
        let mut by_demand = BTreeMap::<Hash, BTreeMap<Hash, &Bytes>>::new();
        for Interest { demand, profile, .. } in self.hosts.values().filter_map(|host| host.interest.as_ref())
        {
            by_demand
                .entry(*demand)
                .or_default()
                .extend(profile.as_ref().map(|(layout, bytes)| (*layout, bytes)));
        }
        let mut profiles = Vec::new();
        for of_demand in by_demand.values() {
            profiles.extend(of_demand.iter().map(|(layout, bytes)| Some((*layout, (*bytes).clone()))));
            profiles.extend(of_demand.is_empty().then_some(None));
        }
        let bytes: usize = profiles.iter().flatten().map(|(_, bytes)| bytes.len()).sum();
        (profiles.len() <= MAX_PROFILES && bytes <= MAX_PROFILE_BYTES).then_some(profiles)
    }
}
