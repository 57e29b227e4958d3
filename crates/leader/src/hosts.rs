//! What each reader host reads and keeps, and what it has been told of the others. See `journal/only-changes.md`.
//!
//! Each answer has a bookmark, which stands for all that the host and this leader have told each other. A heartbeat that
//! names the last one has only changes, and gets only changes. Any other sequel changes nothing, and the node then tells
//! all again. That one rule mends a lost, late or doubled message, a new leader and a restarted node.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    ops::Bound,
    sync::Arc,
};

use reshard_base::{
    NodeId,
    metered::{Metered, note_scan},
    timing::ROSTERS_SETTLE,
};
use reshard_rosters::Rosters;
use reshard_wire::{
    Place, PublishId, Time, WholeRead,
    message::{
        Bookmark, Guidance, Heartbeat, HostModels, KeeperNews, Keepers, Reading, Revised, Roster, RosterKey,
        Sequel, Update,
    },
};

use super::{Step, keepers::Tables};

#[derive(Debug, Default)]
struct Host {
    bookmark: Bookmark,
    address: String,
    place: Place,
    models: HostModels,
    /// What it was last given. Hosts share these, so the leader keeps no history of its own.
    rosters: BTreeMap<RosterKey, Option<Arc<Roster>>>,
    keepers: BTreeMap<String, (Option<Arc<Keepers>>, Option<KeeperNews>)>,
}

/// The models that may have news for some host, in the order of their last changes.
#[derive(Debug, Default)]
struct Changes {
    count: u64,
    models: BTreeMap<u64, String>,
    last: BTreeMap<String, u64>,
    /// A host with an earlier bookmark has all its models looked at.
    all_at: u64,
}

/// With more models than this, their changes are forgotten. Each host then has all its models looked at once.
const MAX_CHANGED_MODELS: usize = 1 << 14;

impl Changes {
    fn note(&mut self, model: &str) {
        if self.last.len() >= MAX_CHANGED_MODELS {
            self.note_all();
        }
        self.count += 1;
        let before = self.last.insert(model.to_owned(), self.count);
        let name = before.and_then(|before| self.models.remove(&before));
        self.models.insert(self.count, name.unwrap_or_else(|| model.to_owned()));
    }

    fn note_all(&mut self) {
        *self = Self { count: self.count + 1, all_at: self.count + 1, ..Self::default() };
    }

    /// Those of a host's models that have changed after `count`. It costs the changes or the models, whichever are fewer.
    fn since(&self, count: u64, HostModels { readings, keeping, .. }: &HostModels) -> BTreeSet<String> {
        let own = readings.len() + keeping.len();
        let changed = Vec::from_iter(self.models.range(count + 1..).take(own + 1).map(|(_, model)| model));
        note_scan(changed.len());
        if count >= self.all_at && changed.len() <= own {
            return changed.into_iter().cloned().collect();
        }
        let has_changed = |model: &&String| count < self.all_at || self.last.get(*model) > Some(&count);
        readings.keys().map(|key| &key.model).chain(keeping.keys()).filter(has_changed).cloned().collect()
    }
}

#[derive(Debug)]
pub(super) struct Hosts {
    term: u64,
    started: Time,
    hosts: Metered<NodeId, Host>,
    changes: Changes,
    /// What all rosters depend on: the number of stores, and whether this leader has heard from all hosts.
    setting: (usize, bool),
    rosters: Rosters,
    tables: Tables,
}

impl Hosts {
    pub fn new(term: u64, now: Time) -> Self {
        let (hosts, changes, setting, rosters, tables) = Default::default();
        Self { term, started: now, hosts, changes, setting, rosters, tables }
    }

    /// Takes the models out of a heartbeat, and gives the part of the answer that is about them.
    pub fn heartbeat(&mut self, step: &Step, beat: &mut Heartbeat) -> Guidance {
        self.note_setting(step);
        let (id, sequel) = (beat.peer.id, beat.sequel.take());
        let since = sequel.as_ref().map(|sequel| sequel.after.1);
        let follows = |sequel: &Sequel, host: &Host| {
            (host.bookmark, &host.address, &host.place) == (sequel.after, &beat.peer.address, &beat.place)
        };
        let sequel = match sequel {
            Some(sequel) if self.hosts.get(&id).is_some_and(|host| follows(&sequel, host)) => *sequel,
            Some(_) => return Guidance::default(),
            None => self.begin_afresh(beat),
        };
        self.take_in(beat, sequel);
        let host = self.hosts.get_mut(&id).expect("it follows, or has begun afresh");
        if !host.models.keeping.is_empty() {
            self.tables.hear(step.now, &host.place, &host.address);
        }
        host.bookmark = Bookmark(self.term, self.changes.count);
        let mut guidance = Guidance { bookmark: Some(host.bookmark), ..Guidance::default() };
        for model in self.changes.since(since.unwrap_or(0), &host.models) {
            self.add_news(step, id, model, &mut guidance);
        }
        guidance
    }

    /// Forgets what the host was told, and gives the sequel that leads to just the models of a complete heartbeat.
    fn begin_afresh(&mut self, beat: &Heartbeat) -> Sequel {
        let (id, address) = (beat.peer.id, &beat.peer.address);
        if self.hosts.get(&id).is_some_and(|host| (&host.address, &host.place) != (address, &beat.place)) {
            self.forget(id);
        }
        self.tables.note_departures(beat);
        let host = self.hosts.entry(id).or_default();
        let before = take(&mut host.models);
        *host = Host { address: address.clone(), place: beat.place.clone(), ..Host::default() };
        // No earlier bookmark of this host's may stand for what it has now.
        self.changes.count += 1;
        let unread = before.readings.into_keys().filter(|key| !beat.readings.contains_key(key));
        Sequel { unread: unread.collect(), ..Sequel::default() }
    }

    fn take_in(&mut self, beat: &mut Heartbeat, Sequel { unread, unkept, patched, .. }: Sequel) {
        let (id, changes) = (beat.peer.id, &mut self.changes);
        let Host { models, address, place, rosters, keepers, .. } = self.hosts.entry(id).or_default();
        for (key, reading) in take(&mut beat.readings) {
            changes.note(&key.model);
            self.rosters.note(id, address, place, &key, &reading);
            models.readings.insert(key, reading);
        }
        for key in unread {
            changes.note(&key.model);
            self.rosters.forget(id, place, &key);
            _ = (models.readings.remove(&key), rosters.remove(&key));
        }
        for (model, keeping) in take(&mut beat.keeping) {
            changes.note(&model);
            keepers.entry(model.clone()).or_default().1 = None;
            models.keeping.insert(model, keeping);
        }
        for model in unkept {
            changes.note(&model);
            self.tables.leave(place, address, &model);
            _ = (models.keeping.remove(&model), keepers.remove(&model));
        }
        let whole_reads = take(&mut beat.condition.whole_reads);
        changes.count += u64::from(whole_reads.len() + patched.len() > 0);
        models.whole_reads.extend(whole_reads.into_iter().map(|read| (read.model.clone(), read)));
        patched.iter().for_each(|model| _ = models.whole_reads.remove(model));
    }

    fn add_news(&mut self, step: &Step, id: NodeId, model: String, guidance: &mut Guidance) {
        let (host, (stores, is_settled)) = (self.hosts.entry(id).or_default(), self.setting);
        let first = RosterKey { model, lag: 0 };
        let readings = host.models.readings.range((Bound::Included(&first), Bound::Unbounded));
        let mut readings = readings.take_while(|(key, _)| key.model == first.model).peekable();
        let interest = readings.peek().map(|(_, reading): &(_, &Reading)| &reading.interest);
        for (key, reading) in readings.filter(|(_, reading)| is_settled || reading.epoch.is_none()) {
            let roster = self.rosters.roster(id, &host.place, key, stores);
            let update = update(host.rosters.entry(key.clone()).or_default(), reading.epoch, roster);
            guidance.rosters.extend(update.map(|update| (key.clone(), update)));
        }
        let Some(keeping) = host.models.keeping.get(&first.model) else { return };
        let (table, news) =
            self.tables.news(step.catalog, (&host.place, &host.address), &first.model, keeping, interest);
        let (given, told) = host.keepers.entry(first.model.clone()).or_default();
        let table = table.and_then(|table| update(given, keeping.epoch, &table));
        if told.replace(news.clone()).as_ref() != Some(&news) || table.is_some() {
            guidance.keepers.insert(first.model, KeeperNews { table, ..news });
        }
    }

    fn note_setting(&mut self, step: &Step) {
        let setting = (step.catalog.stores.len(), step.now > self.started + ROSTERS_SETTLE);
        if std::mem::replace(&mut self.setting, setting) != setting {
            self.changes.note_all();
        }
    }

    /// The publishes of these writer groups' models that readers at far sites have, or are loading.
    pub fn far_bases(&self, step: &Step, groups: &BTreeSet<u64>) -> BTreeSet<PublishId> {
        let models = groups.iter().filter_map(|group| Some(&step.catalog.groups.get(group)?.sealed.model));
        models.flat_map(|model| self.tables.far_bases(model)).collect()
    }

    /// The versions that a node's readers have last taken whole, by model.
    pub fn whole_reads(&self, id: NodeId) -> impl Iterator<Item = &WholeRead> {
        self.hosts.get(&id).into_iter().flat_map(|host| host.models.whole_reads.values())
    }

    /// Takes a silent node out of every roster. Its tables go by their site's clock.
    pub fn retire(&mut self, id: NodeId) {
        let Some(host) = self.hosts.get_mut(&id) else { return };
        let HostModels { readings, whole_reads, .. } = take(&mut host.models);
        for key in readings.keys() {
            self.changes.note(&key.model);
            self.rosters.forget(id, &host.place, key);
        }
        *host = Host { models: HostModels { whole_reads, ..HostModels::default() }, ..Host::default() };
    }

    pub fn forget(&mut self, id: NodeId) {
        self.retire(id);
        self.hosts.remove(&id);
    }

    pub fn tick(&mut self, step: &Step) {
        self.rosters.tick(|model| self.changes.note(model));
        self.tables.tick(step.now, step.catalog, |model| self.changes.note(model));
    }
}

/// What a host that has the epoch `has` needs to have `current`, which it then counts as `given`.
fn update<T: Revised + Clone>(
    given: &mut Option<Arc<T>>,
    has: Option<u64>,
    current: &Arc<T>,
) -> Option<Update<T, T::Changes>> {
    let old = given.replace(current.clone()).filter(|old| Some(old.epoch()) == has);
    (has != Some(current.epoch())).then(|| Update::between(old.as_deref(), current))
}
