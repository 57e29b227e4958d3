//! What several stores could give together, as when one has a chain's base and a stand-in has its newest deltas.

use std::collections::BTreeSet;

use reshard_wire::ExtentId;

use super::copies;
use crate::world::world;

/// The extents that the stores' files give when they are joined, leaving out those on one host.
pub(super) fn joined(without_host: Option<&str>) -> BTreeSet<ExtentId> {
    let world = world();
    let (mut given, mut links) = (BTreeSet::new(), BTreeSet::new());
    for store in (0..world.store_count()).filter(|it| Some(&*world.machines[*it].host) != without_host) {
        given.extend(copies::intact(store));
        given.extend(copies::replicas(store).keys());
        let parts = copies::parts(store);
        links.extend(copies::parents(store).into_iter().filter(|(child, _)| parts.contains_key(child)));
    }
    loop {
        let count = links.len();
        links.retain(|(child, parent)| {
            let has_parent = given.contains(parent);
            given.extend(has_parent.then_some(*child));
            !has_parent
        });
        if links.len() == count {
            return given;
        }
    }
}

/// The extents that could still be joined after the loss of any one host.
pub(super) fn redundant() -> BTreeSet<ExtentId> {
    let world = world();
    let remains = (0..world.store_count()).map(|store| joined(Some(&world.machines[store].host)));
    remains.reduce(|these, those| &these & &those).unwrap_or_default()
}
