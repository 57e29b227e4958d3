//! Backups from before a change of members, and what happens when one is restored.

use std::{path::PathBuf, time::Duration};

use fastrand::Rng;
use reshard_base::{NodeId, Result, random_u64};

use super::{Run, Step};
use crate::{
    load::{BARE_HOST, STORES},
    run::{disk, testbed::host_name},
};

/// The most backups that are kept. The oldest stays, and the second oldest makes room.
const MAX_BACKUPS: usize = 12;
/// How long a restored node runs before the heal, and again after it.
const RESTORED_RUNS_FOR: Duration = Duration::from_secs(20);

#[derive(Clone)]
struct Backup {
    host: usize,
    path: PathBuf,
    /// Its node's id, as `node.json` has it.
    id: Option<NodeId>,
    /// Its voter was the only one.
    is_sole: bool,
    /// Its seat has been removed since, or a majority was forced without it. Such a voter needs an operator.
    is_unseated: bool,
}

/// The backups that are kept for drills, oldest first.
#[derive(Default)]
pub struct Backups(Vec<Backup>);

impl Backups {
    fn add(&mut self, host: usize, path: PathBuf, is_sole: bool) -> Result<()> {
        let identity = serde_json::from_slice::<serde_json::Value>(&std::fs::read(path.join("node.json"))?);
        let id = identity.ok().and_then(|identity| serde_json::from_value(identity["id"].clone()).ok());
        self.0.push(Backup { host, path, id, is_sole, is_unseated: false });
        if self.0.len() > MAX_BACKUPS {
            disk::remove(&self.0.remove(1).path)?;
        }
        Ok(())
    }

    pub(super) fn note_removed(&mut self, id: NodeId) {
        self.0.iter_mut().filter(|backup| backup.id == Some(id)).for_each(|backup| backup.is_unseated = true);
    }

    pub(super) fn note_forced(&mut self, survivor: NodeId) {
        self.0
            .iter_mut()
            .filter(|backup| backup.id != Some(survivor))
            .for_each(|backup| backup.is_unseated = true);
    }
}

impl Run<'_> {
    fn new_backup_path(&self, host: usize) -> PathBuf {
        self.bed.disks[host].dir.with_extension(format!("{:x}", random_u64()))
    }

    pub(super) fn keep_sole_backup(&mut self, host: usize) -> Result<()> {
        let path = self.new_backup_path(host);
        self.back_up(host, &path)?;
        self.backups.add(host, path, true)
    }

    /// Keeps a backup of a node that is about to lose its seat. The fault `roll-back` has no operator, so it
    /// gives up its own.
    pub(super) fn set_backup_aside(&mut self, host: usize) -> Result<()> {
        disk::remove(&self.bed.disks[host].backup)?;
        let path = self.new_backup_path(host);
        self.back_up(host, &path)?;
        self.backups.add(host, path, false)
    }

    /// Mostly picks a backup of a sole voter, since only that can lead by itself.
    fn pick_backup(&mut self, random: &mut Rng) -> Step<Backup> {
        loop {
            let voters = self.bed.cluster.voters();
            let usable = Vec::from_iter(self.backups.0.iter().filter(|backup| voters.contains(&backup.host)));
            match random.choice(Vec::from_iter(usable.iter().filter(|backup| backup.is_sole))) {
                Some(_) if random.u32(..4) == 0 => return Ok(usable[random.usize(..usable.len())].clone()),
                Some(sole) => return Ok((*sole).clone()),
                None => self.regrow(random)?,
            };
            if !self.recover()? {
                return Err(super::Halt::Violation);
            }
        }
    }

    /// Restores a voter from a backup of any age. A partition leaves it with a store, a stager and their clients.
    pub(super) fn restore_old_backup(&mut self, cut: bool, random: &mut Rng) -> Step<String> {
        let Backup { host, path, is_sole, is_unseated, .. } = self.pick_backup(random)?;
        let (cluster, disk) = (&self.bed.cluster, &self.bed.disks[host]);
        cluster.kill(host);
        // As after a snapshot of the whole disk, nothing shows that it is old. The fault `roll-back` restores files.
        self.harm(|_| disk.restore(&path).and_then(|()| cluster.pass_for_snapshot(host)))?;
        if cut {
            self.bed.cut_off(&[
                host,
                self.plain_stores(random)[0],
                random.usize(STORES..BARE_HOST),
                BARE_HOST,
            ])?;
        }
        // Clients that have seen no newer catalog are the easiest to mislead.
        self.crew.restart_half();
        cluster.start(host)?;
        self.pass(RESTORED_RUNS_FOR)?;
        if cut {
            cluster.fabric()?.heal()?;
            self.pass(RESTORED_RUNS_FOR)?;
        }
        if is_unseated {
            self.stop(host)?;
            self.harm(|_| disk.wipe())?;
            cluster.start(host)?;
        }
        let (sole, unseated) =
            (if is_sole { ", once alone" } else { "" }, if is_unseated { ", unseated" } else { "" });
        Ok(format!("{}{sole}{unseated}", host_name(host)))
    }
}
