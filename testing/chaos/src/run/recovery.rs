//! What must happen once faults are undone: repair, progress, and at the end the return of memory and disk.

use std::{
    collections::BTreeSet,
    fs,
    time::{Duration, Instant},
};

use reshard_base::{Error, ErrorKind, Result};
use reshard_client::{Durability, HoldStatus, Info, ModelSummary, Selector, Store, Usage};
use reshard_net::{Address, Endpoint, Lane};
use reshard_wire::{
    ExtentId,
    chain::{Ancestor, Condition, State},
    message::{Request, StoreRequest, StoreResponse},
};

use super::{Run, saving, testbed::host_name};
use crate::{
    extents::{self, Extent, Holdings},
    load::{BARE_HOST, RECOVER_WITHIN},
    models::Model,
    record::Event,
};

pub(super) const ASK_WITHIN: Duration = Duration::from_secs(3);
/// The pause between two looks, in calls of `tend`.
const TENDS_PER_LOOK: usize = 6;
/// A voter that lacks more entries than this hasn't caught up.
const MAX_BEHIND: u64 = 16;
/// What an empty node may keep besides its buffers: the catalog, and the allocator's free lists.
const MAX_IDLE_HEAP_BYTES: u64 = 128 << 20;
/// libfaketime maps two pages. The smallest staging buffer is many times this.
const MAX_IDLE_SHARED_BYTES: u64 = 16 << 10;

impl Run<'_> {
    /// Waits until every client has succeeded and nothing is left to repair. Gives whether that came in time.
    pub(super) fn recover(&mut self) -> Result<bool> {
        let (began, since) = (Instant::now(), self.recorder.now());
        self.crew.calm = true;
        let mut awaited = None;
        let recovered = self.wait_for(Event::Stall, |run| {
            run.crew.idle_since(since).map_or(Ok(()), |idle| Err(Error::timeout(idle)))?;
            run.bed.admin(release_lost_memory)?;
            run.check_members()?;
            run.check_saving(&mut awaited)?;
            run.check_copies()
        })?;
        self.crew.calm = false;
        self.slowest_recovery = self.slowest_recovery.max(began.elapsed());
        if recovered {
            self.recorder.write(since, Event::Repaired)?;
        } else {
            // The run ends here, so this is the last chance to see whether bytes are lost.
            self.survey()?;
        }
        Ok(recovered)
    }

    /// A client that dies before a new leader has its lifeline leaves its holds, which rightly fail `status --check`.
    pub(super) fn release_holds_of_the_dead(&mut self) -> Result<()> {
        let is_left: fn(&HoldStatus) -> bool = |holds| holds.silent_for_ever > 0 && holds.without_node > 0;
        let since = self.recorder.now();
        if !self.bed.admin(|store| async move { store.status(ASK_WITHIN).await })?.holds.iter().any(is_left) {
            return Ok(());
        }
        let released = self.bed.admin(|store| release_silent_holds(store, is_left));
        self.recorder.write(since, Event::Releasing).and(released)
    }

    /// Waits until `check` passes, and gives whether it did in time. Otherwise it records a `failure`.
    pub(super) fn wait_for(
        &mut self,
        failure: fn(String) -> Event,
        mut check: impl FnMut(&mut Self) -> Result<()>,
    ) -> Result<bool> {
        let (began, since) = (Instant::now(), self.recorder.now());
        loop {
            (0..TENDS_PER_LOOK).try_for_each(|_| self.tend())?;
            match check(self) {
                Ok(()) => return Ok(true),
                Err(error) if began.elapsed() > RECOVER_WITHIN => {
                    let what = format!("after {} s, {error}", RECOVER_WITHIN.as_secs());
                    return self.recorder.write(since, failure(what)).map(|()| false);
                }
                Err(_) => {}
            }
        }
    }

    /// Every node that runs is alive in the catalog's eyes, under its present id, and every voter has caught up.
    pub(super) fn check_members(&self) -> Result<()> {
        let status = self.bed.admin(|store| async move { store.status(ASK_WITHIN).await })?;
        let voters = self.bed.cluster.voters();
        for host in 0..BARE_HOST {
            let id = self.bed.runtime.block_on(self.bed.cluster.stats(host, ASK_WITHIN))?.id;
            let voter = status.voters.iter().find(|voter| voter.id == id && voter.voting);
            let votes =
                voter.is_some_and(|voter| voter.leader || voter.behind.is_some_and(|it| it <= MAX_BEHIND));
            if !status.nodes.iter().any(|node| node.id == id && node.alive)
                || (voters.contains(&host) && !votes)
            {
                return Err(Error::timeout(format!(
                    "{} ({id}) hasn't caught up: {:?}",
                    host_name(host),
                    status.voters
                )));
            }
        }
        match status.extents - status.extents_with_two_copies() {
            _ if status.voters.len() > voters.len() => {
                Err(Error::timeout(format!("a replaced voter is still a member: {:?}", status.voters)))
            }
            0 => Ok(()),
            count => Err(Error::timeout(format!(
                "the catalog lists {count} extents without two copies; unreadable: {:?}; holds: {:?}",
                status.unreadable, status.holds
            ))),
        }
    }

    /// All holders of each extent really have it, in different racks. The catalog can't know of damage that no scrub has found yet.
    pub(super) fn check_copies(&mut self) -> Result<()> {
        self.check_holders(Self::survey)
    }

    /// The same, where `look` tells what is on the disks.
    pub(super) fn check_holders(&mut self, look: fn(&mut Self) -> Result<Vec<Holdings>>) -> Result<()> {
        let before = self.bed.admin(describe_versions)?;
        let disks = look(self)?;
        let after = self.bed.admin(describe_versions)?;
        let stayed = |info: &&Info| after.iter().any(|other| other.version.publish == info.version.publish);
        for Info { version, manifest, .. } in before.iter().filter(stayed) {
            let publish = (version.publish.group, version.publish.sequence);
            for extent in manifest.located() {
                let is_it = |found: &Extent| found.is_of(version) && found.index == u64::from(extent.index);
                let has = |holder: &String| {
                    self.bed.host_at(holder).is_some_and(|host| disks[host].intact.keys().any(is_it))
                };
                if let Some(holder) = extent.sources.iter().map(|it| &it.address).find(|holder| !has(holder))
                {
                    let index = extent.index;
                    return Err(Error::timeout(format!(
                        "{holder} lacks extent {index} of publish {publish:?}"
                    )));
                }
                let hosts = extent.sources.iter().filter_map(|it| self.bed.host_at(&it.address));
                if BTreeSet::from_iter(hosts.map(|host| self.bed.rack_of(host))).len() < extent.sources.len()
                {
                    return Err(Error::timeout(format!(
                        "publish {publish:?} has two copies in one rack: {extent:?}"
                    )));
                }
            }
        }
        Ok(())
    }

    /// No store has a copy that repair or a drain has moved away, unless a later version that it holds rests on it.
    /// With no writer left, no file is a spare.
    fn check_moved_copies(&self) -> Result<()> {
        let (infos, disks) = (self.bed.admin(describe_all_versions)?, self.bed.find_extents()?);
        for (host, disk) in disks.iter().enumerate() {
            let address = self.bed.cluster.address(host);
            let holds = |info: &Info, index: u64| {
                let mut located = info.manifest.located();
                located.any(|it| u64::from(it.index) == index && it.addresses().any(|it| it == address))
            };
            let version_of = |extent: &Extent| infos.iter().find(|info| extent.is_of(&info.version));
            let is_held = |extent: &&Extent| version_of(extent).is_some_and(|info| holds(info, extent.index));
            for extent in disk.intact.keys().filter(|extent| !is_held(extent)) {
                let Some(Info { version, .. }) = version_of(extent) else { continue };
                if !disk.intact.keys().filter(is_held).any(|head| disk.rests_on(head, extent))
                    && !self.bears_memory(host, extent, infos.iter().filter(|it| holds(it, extent.index)))?
                {
                    return Err(Error::full(format!(
                        "{} keeps a third copy of extent {} of version {} (publish {:?}), which nothing rests on",
                        host_name(host),
                        extent.index,
                        version.number,
                        extent.publish
                    )));
                }
            }
        }
        Ok(())
    }

    /// Whether the chain of one of these versions' extents leads from the store's memory down to `extent`. No disk shows
    /// that, so the store is asked for its links.
    fn bears_memory<'a>(
        &self,
        host: usize,
        extent: &Extent,
        held: impl Iterator<Item = &'a Info>,
    ) -> Result<bool> {
        for info in held.filter(|info| info.version.durability == Durability::Memory) {
            let Some(entry) = info.manifest.located().find(|it| u64::from(it.index) == extent.index) else {
                continue;
            };
            let id = ExtentId { publish: info.version.publish, index: entry.index };
            for Ancestor { state, whole, .. } in self.ancestry(host, State { id, digest: entry.digest })? {
                if (state.id.publish.group, state.id.publish.sequence) == extent.publish {
                    return Ok(true);
                }
                if whole == Condition::Sound {
                    break;
                }
            }
        }
        Ok(false)
    }

    fn ancestry(&self, host: usize, state: State) -> Result<Vec<Ancestor>> {
        let cluster = &self.bed.cluster;
        self.bed.runtime.block_on(async {
            let (endpoint, address) = (Endpoint::new(cluster.url()?)?, Address::Unix(cluster.socket(host)));
            let mut connection = endpoint.connect(&address, Lane::Data, ASK_WITHIN).await?;
            let answer: Result<StoreResponse> =
                connection.call(&StoreRequest::Ancestry(state).envelope()).await?;
            match answer? {
                StoreResponse::Ancestry(ancestry) => Ok(ancestry),
                other => {
                    Err(Error::unavailable(format!("{} answers {other:?} for a ancestry", host_name(host))))
                }
            }
        })
    }

    /// Waits until retention has deleted what the clients held, and moved copies are gone. Then removes every model, and waits until the
    /// nodes have given back all that they took.
    pub(super) fn delete_everything(&mut self) -> Result<()> {
        // A client that dies before a new leader has its lifeline leaves its holds. A node never does.
        let release = |store| release_silent_holds(store, |holds| holds.without_node > 0);
        self.wait_for(Event::Leak, |run| {
            run.bed.admin(release).and_then(|()| run.bed.admin(check_retention))
        })?;
        self.wait_for(Event::Leak, |run| run.check_moved_copies())?;
        let freed = |run: &mut Self| {
            run.bed.admin(release)?;
            run.bed.admin(remove_models)?;
            (0..BARE_HOST).try_for_each(|host| {
                run.check_empty(host)
                    .map_err(|error| error.context(format!("with every model removed, {}", host_name(host))))
            })
        };
        self.wait_for(Event::Leak, freed).map(drop)
    }

    fn check_empty(&self, host: usize) -> Result<()> {
        let cluster = &self.bed.cluster;
        let files = extents::files(&cluster.data_dir(host))?.len();
        let usage = self.bed.runtime.block_on(cluster.stats(host, ASK_WITHIN))?.usage;
        let peer = async { tokio::net::UnixStream::connect(cluster.socket(host)).await?.peer_cred() };
        let status = fs::read_to_string(format!(
            "/proc/{}/status",
            self.bed.runtime.block_on(peer)?.pid().unwrap_or(0)
        ))?;
        let bytes = |key: &str| {
            let line = status.lines().find_map(|line| line.strip_prefix(key));
            line.and_then(|line| line.split_whitespace().next()?.parse::<u64>().ok()).unwrap_or(0) * 1024
        };
        let (heap, shared) = (bytes("RssAnon:"), bytes("RssShmem:"));
        if files == 0
            && usage == Usage::default()
            && shared <= MAX_IDLE_SHARED_BYTES
            && heap <= MAX_IDLE_HEAP_BYTES
        {
            return Ok(());
        }
        Err(Error::full(format!(
            "{files} extent files, {shared} bytes of shared memory and {heap} of heap are left; it reports {usage:?}"
        )))
    }
}

/// The versions that should be whole on their holders' disks.
pub(super) async fn describe_versions(store: Store) -> Result<Vec<Info>> {
    let mut infos = describe(store, |model| saving::in_window(model).count()).await?;
    infos.retain(|info| info.version.durability == Durability::Disk);
    Ok(infos)
}

async fn describe_all_versions(store: Store) -> Result<Vec<Info>> {
    describe(store, |_| 0).await
}

/// `left_out` says how many of a model's newest versions aren't wanted.
async fn describe(store: Store, left_out: fn(&ModelSummary) -> usize) -> Result<Vec<Info>> {
    let mut infos = Vec::new();
    for model in store.models(ASK_WITHIN).await? {
        for version in &model.versions[..model.versions.len() - left_out(&model)] {
            match store.info(&model.name, Selector::Number(version.number), ASK_WITHIN).await {
                Err(error) if error.kind == ErrorKind::NotFound => {}
                info => infos.push(info?),
            }
        }
    }
    Ok(infos)
}

/// Ends the silent holds on each model that has some of the `chosen` kind.
pub(super) async fn release_silent_holds(store: Store, chosen: fn(&HoldStatus) -> bool) -> Result<()> {
    for holds in
        store.status(ASK_WITHIN).await?.holds.iter().filter(|holds| holds.silent > 0 && chosen(holds))
    {
        store.release_silent(&holds.model, ASK_WITHIN).await?;
    }
    Ok(())
}

/// A version in memory may be lost with both its holders, and a client that died with them still holds it. The
/// status is right to name it meanwhile, so this does what the guide asks of an operator. No other model is touched.
async fn release_lost_memory(store: Store) -> Result<()> {
    let (status, name) = (store.status(ASK_WITHIN).await?, Model::Scratch.name());
    let models = store.models(ASK_WITHIN).await?;
    let versions = models.iter().filter(|model| model.name == name).flat_map(|model| &model.versions);
    let is_lost = |number: u64| status.unreadable.contains(&(name.to_owned(), number));
    // A release would hide the loss of a version that was due on the disks.
    let mut on_disk = versions.filter(|version| version.durability == Durability::Disk);
    let mut silent =
        status.holds.iter().filter(|it| it.model == name && it.silent > 0 && it.without_node > 0);
    if silent.any(|holds| is_lost(holds.version)) && !on_disk.any(|version| is_lost(version.number)) {
        store.release_silent(name, ASK_WITHIN).await?;
    }
    Ok(())
}

/// With no client left, a model has only its retained and its pinned versions.
async fn check_retention(store: Store) -> Result<()> {
    for model in store.models(ASK_WITHIN).await? {
        let mut older = model.versions.iter().rev().skip(model.settings.retain as usize);
        if let Some(version) = older.find(|version| version.pins.is_empty()) {
            let (name, number) = (&model.name, version.number);
            return Err(Error::full(format!("nothing keeps version {number} of {name}, but it is listed")));
        }
    }
    Ok(())
}

async fn remove_models(store: Store) -> Result<()> {
    for model in store.models(ASK_WITHIN).await? {
        for pin in model.versions.iter().flat_map(|version| &version.pins) {
            store.unpin(&model.name, pin, ASK_WITHIN).await?;
        }
        store.remove(&model.name, None, ASK_WITHIN).await?;
    }
    Ok(())
}
