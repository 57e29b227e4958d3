//! Keeping stores off the mount points of absent disks, which would hide their commits when they come.
//!
//! A store that may be on one is taken, since it may as well have a new disk. When its disk comes it is one lost store, which
//! costs no version. So only a second one is refused. The same goes for a first disk that hides a stopped store's files.

use reshard_base::{Error, NodeId, Result};

use super::{Nodes, Step};
use crate::message::Heartbeat;

const ADVICE: &str = "rename this node's folder and change its --dir";

impl Nodes {
    /// Refuses a store that stands on the mount point of its own or its predecessor's disk, or on a disk that hides last copies.
    pub(super) fn check_disk_is_there(&self, step: &Step, beat: &Heartbeat) -> Result<()> {
        let (catalog, own, address) = (step.catalog, beat.peer.id, &beat.peer.address);
        let Some(site) = &beat.standing.site else { return Ok(()) };
        let (is_new, folder) = (!catalog.stores.contains_key(&own), &site.folder);
        let counts = |id| catalog.address(id) == *address && (id == own || is_new);
        for (id, earlier) in catalog.sites.iter().filter(|(id, _)| counts(**id)) {
            if site.lacks_the_disk_of(earlier, is_new) {
                return Err(Error::conflict(format!(
                    "the disk on which store {id} had the folder {folder:?} isn't mounted. Mount that disk or a new one in \
                     its place, or if there will be none, {ADVICE}"
                )));
            }
            let is_empty = beat.usage.disk_bytes == 0;
            if is_empty && site.covers(earlier) && self.has_a_last_copy(step, *id) {
                return Err(Error::conflict(format!(
                    "the disk at {:?} hides the files that store {id} had in {folder:?}, and some are the last copies. Unmount it, \
                     start this node, and mount it again once `reshard status --check` passes. If those files are gone for \
                     good, {ADVICE}",
                    site.mount
                )));
            }
            let is_another = |id: &&NodeId| catalog.address(**id) != *address && self.is_in_doubt(step, **id);
            if is_new
                && site.may_lack_the_disk_of(earlier)
                && let Some(other) = catalog.sites.keys().find(is_another)
            {
                return Err(Error::conflict(format!(
                    "the disk on which store {id} had the folder {folder:?} probably isn't mounted, nor that of the store at {}. \
                     Mount them. If this is a new disk, {ADVICE}",
                    catalog.address(*other)
                )));
            }
        }
        Ok(())
    }

    /// Whether this store holds an extent whose other holder has come back without it, or has a successor.
    fn has_a_last_copy(&self, step: &Step, id: NodeId) -> bool {
        let has_successor = |holder: &NodeId| {
            let (address, last_heard) =
                (step.catalog.address(*holder), self.heard.get(holder).map(|it| it.heard));
            self.heard
                .values()
                .any(|node| node.store && node.address == address && Some(node.heard) > last_heard)
        };
        let succeeded = Vec::from_iter(step.catalog.stores.keys().copied().filter(has_successor));
        step.catalog.extents().any(|(extent, placed)| {
            let is_without = |other: &NodeId| succeeded.contains(other) || self.lacks(*other, extent);
            placed.holders.contains(&id) && placed.holders.iter().filter(|it| **it != id).all(is_without)
        })
    }

    /// Whether the catalog may drop this store once it holds nothing. One whose successor is in doubt stays while another
    /// store is down, since that one may be waiting on a mount point too.
    pub fn can_forget(&self, step: &Step, id: NodeId) -> bool {
        let is_back = |other: &NodeId| self.is_alive(step, *other) || self.is_replaced(step, *other);
        self.is_replaced(step, id) && (!self.is_in_doubt(step, id) || step.catalog.stores.keys().all(is_back))
            || self.has_given_up_storing(step, id)
    }

    /// Whether the store's own node runs without it, after a drain or for as long as it takes to count as lost.
    fn has_given_up_storing(&self, step: &Step, id: NodeId) -> bool {
        let is_draining = step.catalog.stores.get(&id).is_some_and(|store| store.draining);
        self.is_alive(step, id) && !self.heard[&id].store && (is_draining || self.is_lost(step, id))
    }

    /// Whether this store has a successor that may stand on the mount point of its disk.
    fn is_in_doubt(&self, step: &Step, id: NodeId) -> bool {
        let catalog = step.catalog;
        let Some(earlier) = catalog.sites.get(&id) else { return false };
        let address = catalog.address(id);
        let listed = catalog.sites.iter().filter(|(other, _)| catalog.address(**other) == address);
        // A successor is heard a moment before the catalog lists it.
        let heard = self.heard.values().filter(|node| node.address == address && node.registering);
        let mut sites =
            listed.map(|(_, site)| site).chain(heard.filter_map(|node| node.standing.site.as_ref()));
        sites.any(|site| site.may_lack_the_disk_of(earlier))
    }
}
