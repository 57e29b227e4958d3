//! Which holder gives an extent up, where two share a rack, or where it has more than its model asks for.

use reshard_base::NodeId;

use super::{Step, levelling::Levelling, nodes::Nodes, predecessor};
use reshard_wire::{ExtentId, Holders};

/// One of two holders that share a rack.
pub(super) fn mover(
    step: &Step,
    levelling: &Levelling,
    extent: ExtentId,
    [one, other]: [NodeId; 2],
) -> NodeId {
    std::cmp::max_by_key(one, other, |id| dispensability(step, levelling, extent, *id))
}

/// The holder that is missed least, of those without which the rest can all be read now. Being away doesn't make one spare
/// that keeps the copies apart.
pub(super) fn spare(
    step: &Step,
    nodes: &Nodes,
    levelling: &Levelling,
    extent: ExtentId,
    holders: Holders,
) -> Option<NodeId> {
    let catalog = step.catalog;
    let misfit = |id: NodeId| {
        let rest = holders.without(id);
        rest.iter().map(|near| catalog.fit(id, *near, rest)).min()
    };
    let candidates = || holders.into_iter().filter(|id| catalog.are_apart(holders.without(*id)));
    let worst = candidates().map(misfit).max()?;
    let is_spare = |id: &NodeId| {
        (misfit(*id) == worst || catalog.stores.get(id).is_none_or(|store| store.draining))
            && holders.without(*id).iter().all(|other| nodes.serves(step, *other, extent))
    };
    candidates().filter(is_spare).max_by_key(|&id| (misfit(id), dispensability(step, levelling, extent, id)))
}

/// All versions of a chain should leave the same store, and the writer's host should keep its copy. Otherwise stores take turns.
fn dispensability(step: &Step, levelling: &Levelling, extent: ExtentId, store: NodeId) -> (bool, bool, u64) {
    let newest = predecessor::newest_holders(step.catalog, extent).unwrap_or_default();
    let turn = reshard_base::checksum(&reshard_base::encode(&(extent.index, store)));
    (!newest.contains(&store), levelling.home(step.catalog, extent) != Some(store), turn)
}
