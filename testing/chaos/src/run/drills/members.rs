//! The recipes of `docs/operations/` that change who votes.

use std::time::Duration;

use fastrand::Rng;
use reshard_base::{Error, NodeId, Result};
use reshard_client::Store;
use reshard_kit::Roles;

use super::{Run, Step};
use crate::{
    load::{BARE_HOST, STORES},
    record::Event,
    run::{disk, recovery::ASK_WITHIN, testbed::host_name},
};

const STORE: Roles = Roles { voter: false, store: true };
const VOTER: Roles = Roles { voter: true, store: true };
/// The longest that a survivor is down before the others are lost.
const MAX_MISSED_MS: u64 = 3000;
/// Long enough for the answers that a killed voter had sent to be recorded.
const ANSWERS_ARRIVE_WITHIN: Duration = Duration::from_secs(2);

impl Run<'_> {
    pub(super) fn id_of(&self, host: usize) -> Result<NodeId> {
        Ok(self.bed.runtime.block_on(self.bed.cluster.stats(host, ASK_WITHIN))?.id)
    }

    /// The stores that don't vote, in a random order.
    pub(super) fn plain_stores(&self, random: &mut Rng) -> Vec<usize> {
        let voters = self.bed.cluster.voters();
        let mut hosts = Vec::from_iter((0..STORES).filter(|host| !voters.contains(host)));
        random.shuffle(&mut hosts);
        hosts
    }

    fn restart_as(&mut self, host: usize, roles: Roles) -> Result<()> {
        self.stop(host)?;
        self.bed.cluster.set_roles(host, roles);
        self.bed.cluster.start(host)
    }

    fn await_members(&mut self) -> Step {
        self.require(Event::Stall, "after a change of members", |run| run.check_members())?;
        self.operate(&["status", "--check", "--few-voters"])
    }

    /// Adds voters until there are `count`.
    fn grow_to(&mut self, count: usize, mut hosts: Vec<usize>) -> Step {
        hosts.truncate(count - self.bed.cluster.voters().len());
        hosts.into_iter().try_for_each(|host| self.restart_as(host, VOTER))?;
        self.await_members()
    }

    /// Removes a voter, and gives its host a new, empty store. That destroys no copy.
    fn retire(&mut self, host: usize) -> Step {
        let id = self.id_of(host)?;
        self.set_backup_aside(host)?;
        self.operate(&["drain", &id.to_string()])?;
        // Of two voters, neither can stop before it is removed.
        match self.bed.cluster.voters().len() {
            2 => self.restart_as(host, Roles { voter: true, store: false })?,
            _ => self.stop(host)?,
        }
        self.operate(&["remove-node", &id.to_string()])?;
        self.backups.note_removed(id);
        self.bed.cluster.kill(host);
        self.bed.disks[host].wipe()?;
        self.bed.cluster.set_roles(host, STORE);
        self.bed.cluster.edit_urls();
        self.bed.cluster.start(host)?;
        self.await_members()
    }

    pub(super) fn replace_voter(&mut self, random: &mut Rng) -> Step<String> {
        let (old, new) = (self.any_voter(random), self.plain_stores(random)[0]);
        self.grow_to(self.bed.voters + 1, vec![new])?;
        self.retire(old)?;
        Ok(format!("{} by {}", host_name(old), host_name(new)))
    }

    /// Shrinks the group to one voter, and grows it again. Meanwhile the stagers and half of the clients are
    /// started with a URL that names only that one.
    pub(super) fn regrow(&mut self, random: &mut Rng) -> Step<String> {
        let mut others = self.bed.cluster.voters();
        random.shuffle(&mut others);
        let sole = others.pop().expect("a cluster has a voter");
        others.into_iter().try_for_each(|host| self.retire(host))?;
        self.keep_sole_backup(sole)?;
        // A voter that really is alone comes back by itself.
        self.bed.cluster.restart(sole)?;
        (STORES..BARE_HOST).try_for_each(|host| self.bed.cluster.restart(host))?;
        self.crew.restart_half();
        self.require_progress("with one voter")?;
        self.grow_to(self.bed.voters, self.plain_stores(random))?;
        self.do_without(sole)
    }

    /// Crashes a voter that was the only one until just now. Those who are running must know the others.
    fn do_without(&mut self, host: usize) -> Step<String> {
        self.bed.cluster.edit_urls();
        self.require_progress("with the new voters")?;
        self.bed.cluster.kill(host);
        self.pass(ANSWERS_ARRIVE_WITHIN)?;
        self.require_progress(&format!("with all voters up but {}, once the only one", host_name(host)))?;
        self.bed.cluster.start(host)?;
        Ok(host_name(host))
    }

    /// Loses a majority of the voters with their disks, and follows the recipe. They are drained first, so that
    /// only what the survivor's log lacks can be lost.
    pub(super) fn force_majority(&mut self, random: &mut Rng) -> Step<String> {
        let (cluster, mut lost) = (&self.bed.cluster, self.bed.cluster.voters());
        random.shuffle(&mut lost);
        let survivor = lost.pop().expect("a cluster has a voter");
        let left_out = lost.split_off(self.bed.voters / 2 + 1);
        let ids = lost.iter().map(|host| Ok(self.id_of(*host)?.to_string())).collect::<Result<Vec<_>>>()?;
        ids.iter().try_for_each(|id| self.operate(&["drain", id]))?;
        (0..STORES).try_for_each(|host| self.set_backup_aside(host))?;

        let (survivor_id, lapse_began) = (self.id_of(survivor)?, self.recorder.now());
        // With this change the survivor hears that all earlier ones are committed, so it parks none of them.
        self.operate(&["drain", "--undo", &survivor_id.to_string()])?;
        self.require(Event::Stall, "with no fault", |run| {
            run.bed.admin(|store| check_caught_up(store, survivor_id))
        })?;
        if random.u32(..4) > 0 {
            self.stop(survivor)?;
            self.pass(Duration::from_millis(random.u64(..MAX_MISSED_MS)))?;
        }
        lost.iter().for_each(|host| cluster.kill(*host));
        left_out.iter().chain([&survivor]).try_for_each(|host| self.stop(*host))?;
        self.pass(ANSWERS_ARRIVE_WITHIN)?;
        self.recorder.write(lapse_began, Event::Forced)?;

        let others =
            Vec::from_iter(lost.iter().chain(&left_out).map(|host| cluster.address(*host))).join(",");
        let dir = self.bed.disks[survivor].dir.to_string_lossy();
        self.operate(&["force-majority", "--dir", &dir, "--lost", &others])?;
        self.backups.note_forced(survivor_id);
        self.keep_sole_backup(survivor)?;
        cluster.start(survivor)?;
        for host in &left_out {
            disk::remove(&self.bed.disks[*host].dir.join("catalog"))?;
            cluster.format(*host, reshard_kit::Source::New)?;
            self.restart_as(*host, STORE)?;
        }
        self.require(Event::Stall, "after a forced majority", |run| run.bed.admin(discard_parked))?;
        ids.iter().try_for_each(|id| self.operate(&["remove-node", id]))?;
        for host in lost {
            self.bed.disks[host].wipe()?;
            self.restart_as(host, STORE)?;
        }
        self.require(Event::Stall, "after a forced majority", |run| {
            run.bed.admin(remove_unreadable)?;
            run.check_members()?;
            run.check_copies()
        })?;
        let mut new = self.plain_stores(random);
        new.retain(|host| !left_out.contains(host));
        self.grow_to(self.bed.voters, new)?;
        self.do_without(survivor)
    }
}

async fn check_caught_up(store: Store, id: NodeId) -> Result<()> {
    let voters = store.status(ASK_WITHIN).await?.voters;
    match voters.iter().any(|voter| voter.id == id && (voter.leader || voter.behind == Some(0))) {
        true => Ok(()),
        false => Err(Error::timeout(format!("voter {id} stays behind: {voters:?}"))),
    }
}

/// They committed in the lapse, if at all, so the checker lets them be lost.
async fn discard_parked(store: Store) -> Result<()> {
    for parked in store.status(ASK_WITHIN).await?.parked {
        store.discard(&parked.model, parked.publish, ASK_WITHIN).await?;
    }
    Ok(())
}

/// Removes the versions that `status` names. The record doesn't hear of it, so the checker misses any that had
/// to stay. A model's newest is left to retention.
async fn remove_unreadable(store: Store) -> Result<()> {
    let unreadable = store.status(ASK_WITHIN).await?.unreadable;
    for model in store.models(ASK_WITHIN).await? {
        let older = model.versions.iter().rev().skip(1);
        for version in older.filter(|version| unreadable.contains(&(model.name.clone(), version.number))) {
            for pin in &version.pins {
                store.unpin(&model.name, pin, ASK_WITHIN).await?;
            }
            store.remove(&model.name, Some(version.number), ASK_WITHIN).await?;
        }
    }
    Ok(())
}
