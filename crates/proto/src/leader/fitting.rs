//! Whether extents would fit on stores that have so much room, by placing each copy on trial.

use std::{cmp::Reverse, collections::BTreeMap};

use reshard_base::NodeId;

use crate::{Durability, catalog::Catalog, message::Unstored, sizing::max_file_bytes};

/// The extents with the least choice go first. Each copy goes where it is smallest, and then where most room is left.
pub(super) fn fits<'a>(
    catalog: &Catalog,
    mut room: BTreeMap<NodeId, u64>,
    extents: impl IntoIterator<Item = &'a Unstored>,
    durability: Durability,
) -> bool {
    let mut extents = Vec::from_iter(extents);
    extents.sort_by_key(|it| Reverse((it.delta.is_some(), it.holders.len(), it.len)));
    extents.into_iter().all(|extent| {
        let mut hosts = Vec::from_iter(&extent.holders);
        (0..extent.copies).all(|_| {
            let offers = room.iter().filter_map(|(id, left)| {
                let host = Some(&catalog.stores.get(id)?.host).filter(|it| !hosts.contains(it))?;
                let bytes = copy_bytes(extent, *id, &room, durability);
                (bytes <= *left).then_some((bytes, Reverse(*left), *id, host))
            });
            let Some((bytes, Reverse(left), id, host)) = offers.min() else { return false };
            room.insert(id, left - bytes);
            hosts.push(host);
            true
        })
    })
}

/// Any store may stand in with the delta for a holder of the chain that is away.
fn copy_bytes(extent: &Unstored, store: NodeId, room: &BTreeMap<NodeId, u64>, durability: Durability) -> u64 {
    let len = match &extent.delta {
        Some((len, chain)) if chain.iter().any(|id| *id == store || !room.contains_key(id)) => *len,
        _ => extent.len,
    };
    match durability {
        Durability::Disk => max_file_bytes(len.into(), 1),
        Durability::Memory => len.into(),
    }
}
