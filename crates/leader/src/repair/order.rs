//! Telling a store to check or make its copy of an extent.

use std::time::Duration;

use reshard_base::NodeId;

use crate::{
    Action, Pending, Step,
    nodes::{Has, Source},
};
use reshard_wire::{ExtentId, Peer, Time, salvage::RepairOrder};

/// The fields of a [`RepairOrder`] with these names.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Haste {
    pub insists: bool,
    pub lacks_only_deltas: bool,
    pub min_room_bytes: u64,
    pub hopeless_for: Option<Duration>,
}

/// Has `to` make sure of its copy of an extent of a version that exists. It reads back the files that it hasn't
/// written or read back `since` the need arose, or else since it started.
pub(crate) fn order_copy(
    step: &mut Step,
    pending: Pending,
    to: NodeId,
    id: ExtentId,
    sources: &[Source],
    since: Option<Time>,
    Haste { insists, lacks_only_deltas, min_room_bytes, hopeless_for }: Haste,
) {
    let catalog = step.catalog;
    let version = catalog.version_of(id.publish).expect("the caller has looked it up");
    // A bucket that is silent would hold up a copy that the stores can make by themselves.
    let needs_archive = sources.iter().all(|it| it.has != Has::Sound);
    let mut archived = needs_archive.then(|| catalog.archived_sources(id)).into_iter().flatten();
    let order = RepairOrder {
        id,
        digest: version.extents[id.index as usize].digest,
        durability: version.info.durability,
        sources: sources.iter().map(|source| catalog.address(source.store)).collect(),
        wanted_for: since.map_or(Duration::MAX, |since| step.now.saturating_sub(since)),
        insists,
        archived: archived.next().map(Box::new),
        more_archived: archived.collect(),
        lacks_only_deltas,
        min_room_bytes,
        hopeless_for,
    };
    let store = Peer { id: to, address: catalog.address(to) };
    step.start(pending, |ticket| Action::Repair { ticket, store, order });
}
