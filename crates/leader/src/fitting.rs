//! Whether extents would fit on stores that have so much room, by placing each copy on trial.

use std::{cmp::Reverse, collections::BTreeMap};

use reshard_base::NodeId;

use reshard_catalog::Catalog;
use reshard_wire::{Durability, message::Unstored, placement::Racks, sizing::max_file_bytes};

/// What the copies are to be enough for.
#[derive(Clone, Copy)]
pub(super) enum Goal<'a> {
    /// As many as each extent says.
    Commit,
    /// So many of each extent, and not all in one of these racks.
    Acknowledgement(usize, Option<&'a Racks>),
}

/// The extents with the least choice go first. Each copy goes where it is smallest, and then where most room is left.
pub(super) fn fits<'a>(
    catalog: &Catalog,
    mut room: BTreeMap<NodeId, u64>,
    extents: impl IntoIterator<Item = &'a Unstored>,
    (goal, durability): (Goal, Durability),
) -> bool {
    let store_on = BTreeMap::from_iter(catalog.stores.iter().map(|(id, store)| (&store.host, *id)));
    let mut extents = Vec::from_iter(extents);
    extents.sort_by_key(|it| Reverse((it.delta.is_some(), it.holders.len(), it.len)));
    extents.into_iter().all(|extent| {
        let mut hosts = Vec::from_iter(&extent.holders);
        let (copies, racks) = match goal {
            Goal::Commit => (hosts.len() + usize::from(extent.copies), None),
            Goal::Acknowledgement(copies, racks) => (copies, racks),
        };
        let are_in_one_rack = |hosts: &[&String], further: Option<NodeId>| {
            let stores = hosts.iter().filter_map(|host| store_on.get(host).copied()).chain(further);
            racks.is_some_and(|racks| racks.are_in_one(&Vec::from_iter(stores)))
        };
        while hosts.len() < copies || are_in_one_rack(&hosts, None) {
            let is_last = hosts.len() + 1 >= copies;
            let offers = room.iter().filter_map(|(id, left)| {
                let host = Some(&catalog.stores.get(id)?.host).filter(|it| !hosts.contains(it))?;
                let bytes = copy_bytes(extent, *id, &room, durability);
                let is_of_use = !(is_last && are_in_one_rack(&hosts, Some(*id)));
                (is_of_use && bytes <= *left).then_some((bytes, Reverse(*left), *id, host))
            });
            let Some((bytes, Reverse(left), id, host)) = offers.min() else { return false };
            room.insert(id, left - bytes);
            hosts.push(host);
        }
        true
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
