//! Telling a rank where its extents' chains are.

use crate::{
    catalog::{Catalog, NewGroup},
    message::Lineage,
};

/// The rank's extents in the model's newest version, if that has the group's layout.
pub(super) fn of(catalog: &Catalog, group: &NewGroup, rank: u32) -> Option<Lineage> {
    let version = catalog.models.get(&group.model)?.visible().next_back()?;
    if version.info.layout != group.layout {
        return None;
    }
    let extents = group.extents[rank as usize].clone().map(|index| (index, version.extents[index as usize]));
    Some(Lineage { publish: version.info.publish, manifest: catalog.manifest(extents) })
}
