//! The table of keepers for each model and site. See `journal/keepers.md`.
//!
//! A table is only a hint, and isn't logged. A new leader gives each host the buckets that it says it has.

mod deal;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use deal::{Hand, deal};
use reshard_base::{
    Hash, checksum,
    timing::{HEARTBEAT, KEEPER_LINGERS, KEEPERS_LEVEL_EVERY, NODE_DEAD_AFTER, ROSTERS_SETTLE},
    wire,
};

use reshard_base::metered::Metered;
use reshard_catalog::Catalog;
use reshard_wire::{
    PublishId, Time, VersionState,
    message::{BUCKETS, Buckets, Heartbeat, Interest, KeeperNews, Keepers, Keeping},
};

/// The most keepers of one model at one site. It bounds a table, and how often hosts that come and go change that.
const MAX_KEEPERS: usize = 1 << u8::BITS;
/// A site with more distinct demands than this, or with longer profiles, is taken to want all of the model.
const MAX_PROFILES: usize = 64;
const MAX_PROFILE_BYTES: usize = 16 << 10;
/// Building a table takes a look at every host. So a table stands for this long for each full so many hosts, whatever changes.
const TABLE_STANDS: (Duration, usize) = (Duration::from_millis(25), 128);

type Address = Arc<str>;

#[derive(Debug)]
struct Host {
    has_memory: bool,
    filled: Buckets,
    interest: Option<Interest>,
    /// By the site's clock: when it was first heard, and last.
    came: Duration,
    heard: Duration,
    /// Whether it had an earlier leader's table then.
    came_with_table: bool,
}

/// One bucket's keeper, and the one before.
#[derive(Clone, Debug, Default)]
struct Seat {
    first: Option<Address>,
    former: Option<Address>,
}

/// The hosts of one site that read or keep one model.
#[derive(Debug)]
struct Site {
    hosts: Metered<Address, Host>,
    /// Sorted.
    keepers: Vec<Address>,
    seats: Vec<Seat>,
    /// It runs only while some host is heard. So a site that is cut off finds its table as it left it.
    clock: Duration,
    heard: Time,
    /// By that clock, when filled buckets were last levelled.
    levelled: Duration,
    table: Option<Keepers>,
    /// By that clock, when the table was built.
    built: Duration,
    /// Whether the hosts have changed since.
    has_changed: bool,
}

/// Who keeps what, by model and site.
#[derive(Debug, Default)]
pub struct Tables(Metered<(String, Option<Arc<str>>), Site>);

impl Tables {
    /// Takes a node out of the tables of the models that it no longer keeps, and of other sites.
    pub fn note_departures(&mut self, beat: &Heartbeat) {
        for ((model, place), site) in self.0.scan_mut() {
            let has_left = *place != beat.place.site || !beat.keeping.contains_key(model);
            site.has_changed |= has_left && site.hosts.remove(beat.peer.address.as_str()).is_some();
        }
    }

    /// Notes all that a node keeps now, and gives the news for it.
    pub fn heartbeat(
        &mut self,
        now: Time,
        catalog: &Catalog,
        beat: &Heartbeat,
    ) -> BTreeMap<String, KeeperNews> {
        let mut all_news = BTreeMap::new();
        for (model, keeping) in &beat.keeping {
            let site =
                self.0.entry((model.clone(), beat.place.site.clone())).or_insert_with(|| Site::new(now));
            let interest =
                beat.readings.iter().find(|(key, _)| key.model == *model).map(|(_, it)| &it.interest);
            let table = site.heartbeat(now, &beat.peer.address, keeping, interest);
            let gone =
                Vec::from_iter(keeping.publishes.iter().copied().filter(|it| is_gone(catalog, model, *it)));
            if table.is_some() || !gone.is_empty() {
                let versions =
                    catalog.models.get(model).into_iter().flat_map(|it| it.versions.values().rev());
                let sound = versions.filter(|version| version.info.state != VersionState::Lost);
                let needless = gone.iter().copied().filter(|it| is_needless(sound.clone(), *it)).collect();
                all_news.insert(model.clone(), KeeperNews { table, gone, newest: newest(sound), needless });
            }
        }
        all_news
    }

    /// Forgets the hosts that have fallen silent, and levels the tables.
    pub fn tick(&mut self, now: Time) {
        self.0.values_mut().for_each(Site::tick);
        self.0.retain(|_, site| !site.hosts.is_empty() && now <= site.heard + KEEPER_LINGERS);
    }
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
    fn new(now: Time) -> Self {
        let (hosts, keepers, clock, levelled, table, built, has_changed) = Default::default();
        Self {
            hosts,
            keepers,
            seats: vec![Seat::default(); BUCKETS],
            clock,
            heard: now,
            levelled,
            table,
            built,
            has_changed,
        }
    }

    /// Gives the table, unless the host has it or should stay with its own.
    fn heartbeat(
        &mut self,
        now: Time,
        address: &str,
        keeping: &Keeping,
        interest: Option<&Interest>,
    ) -> Option<Keepers> {
        self.clock += now.saturating_sub(std::mem::replace(&mut self.heard, now)).min(HEARTBEAT);
        if !self.hosts.contains_key(address) {
            self.admit(address.into(), keeping);
        }
        let host = self.hosts.get_mut(address).expect("it was just admitted");
        if host.has_memory != keeping.has_memory || host.interest.as_ref() != interest {
            (host.has_memory, host.interest, self.has_changed) =
                (keeping.has_memory, interest.cloned(), true);
        }
        (host.filled, host.heard) = (keeping.buckets.clone(), self.clock);
        if host.came_with_table && self.clock <= ROSTERS_SETTLE {
            return None;
        }
        let stands = TABLE_STANDS.0 * (self.hosts.len() / TABLE_STANDS.1) as u32;
        if self.table.is_none() || self.has_changed && self.clock >= self.built + stands {
            self.build(None);
        }
        self.table.as_ref().filter(|table| keeping.epoch != Some(table.epoch)).cloned()
    }

    fn admit(&mut self, address: Address, keeping: &Keeping) {
        for bucket in (0..BUCKETS).filter(|bucket| keeping.buckets.has(*bucket)) {
            if !self.has_filled(&self.seats[bucket].first, bucket) {
                self.seats[bucket].first = Some(address.clone());
            }
        }
        let host = Host {
            has_memory: keeping.has_memory,
            filled: keeping.buckets.clone(),
            interest: None,
            came: self.clock,
            heard: self.clock,
            came_with_table: keeping.epoch.is_some(),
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

    fn tick(&mut self) {
        let (count, clock) = (self.hosts.len(), self.clock);
        self.hosts.retain(|_, host| clock <= host.heard + NODE_DEAD_AFTER);
        self.has_changed |= self.hosts.len() < count;
        if clock >= self.levelled + KEEPERS_LEVEL_EVERY {
            let last = std::mem::replace(&mut self.levelled, clock);
            self.build(Some(last));
        }
    }

    /// Empty buckets go to any keeper at once. Filled ones go only to hosts that had come by `veterans_until`, so that
    /// a newcomer isn't asked for what it is itself still loading.
    fn build(&mut self, veterans_until: Option<Duration>) {
        (self.built, self.has_changed) = (self.clock, false);
        self.choose_keepers();
        let place = |address: &Option<Address>| self.keepers.binary_search(address.as_ref()?).ok();
        let hands = self.keepers.iter().map(|address| &self.hosts[address]);
        let hands =
            hands.map(|host| Hand { filled: &host.filled, takes_filled: Some(host.came) <= veterans_until });
        let before = Vec::from_iter(self.seats.iter().map(|seat| place(&seat.first)));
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
        let table = Keepers {
            epoch: 0,
            hosts: self.keepers.iter().map(|address| address.to_string()).collect(),
            firsts: after.into_iter().map(|keeper| keeper as u8).collect(),
            formers: formers.into(),
            profiles: self.profiles(),
        };
        (self.seats, self.table) = (seats, Some(Keepers { epoch: checksum(&wire::encode(&table)), ..table }));
    }

    /// Those that have bytes come first, then those that are keepers already, and then those that came first.
    fn choose_keepers(&mut self) {
        let mut able = Vec::from_iter(self.hosts.iter().filter(|(_, host)| host.has_memory));
        able.sort_by_cached_key(|(address, host)| {
            (host.filled == Buckets::default(), self.keepers.binary_search(address).is_err(), host.came)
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
