//! Where an extent's chain is, as far as the manifests of a model's versions show it.

use std::collections::BTreeSet;

use reshard_base::{Hash, NodeId};

use reshard_catalog::{Catalog, NewGroup, Version};
use reshard_wire::{ExtentId, Holders, limits::MAX_UNSAVED_VERSIONS, message::Predecessor};

/// How many newer versions of an extent, and how many older ones, are searched for a store that has its chain.
pub(super) const VERSIONS_SEARCHED: usize = 8;

/// Names the versions of one extent, which may share files on a store.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Chain<'a> {
    index: u32,
    layout: Hash,
    model: &'a str,
}

/// A [`Chain`] that outlives its versions.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ChainKey(u32, Hash, String);

impl<'a> Chain<'a> {
    /// `None` if the extent's version is gone.
    pub fn of(catalog: &'a Catalog, extent: ExtentId) -> Option<Self> {
        let model = catalog.model_of(extent.publish)?;
        Some(Self { index: extent.index, layout: catalog.version_of(extent.publish)?.info.layout, model })
    }

    pub fn key(&self) -> ChainKey {
        ChainKey(self.index, self.layout, self.model.to_owned())
    }
}

/// The holders of the same extent in the versions around this one: the newer first, and the nearest of those first.
pub(super) fn other_holders(catalog: &Catalog, extent: ExtentId) -> impl Iterator<Item = NodeId> {
    catalog.name_of(extent.publish).into_iter().flat_map(move |(model, number)| {
        let versions = &catalog.models[model].versions;
        let layout = versions[number].info.layout;
        let newer = versions.range(number + 1..).take(VERSIONS_SEARCHED);
        let older = versions.range(..number).rev().take(VERSIONS_SEARCHED);
        let related = newer.chain(older).filter(move |(_, version)| version.info.layout == layout);
        related.flat_map(move |(_, version)| version.extents[extent.index as usize].holders)
    })
}

/// The same extent in the versions before this one, on which its delta may rest. They reach past all unsaved ones.
pub(super) fn ancestors(catalog: &Catalog, extent: ExtentId) -> Vec<ExtentId> {
    let is_delta = catalog.placed(extent).is_some_and(|placed| placed.is_delta);
    let chain = Chain::of(catalog, extent).filter(|_| is_delta);
    chain.map_or_else(Vec::new, |it| earlier(catalog, (it.model, it.layout), extent))
}

/// The same, for an extent whose publish may still be open.
pub(super) fn earlier(catalog: &Catalog, (model, layout): (&str, Hash), extent: ExtentId) -> Vec<ExtentId> {
    let infos = catalog.models[model].versions.values().rev().map(|version| &version.info);
    let earlier = infos.filter(|info| info.layout == layout && info.publish < extent.publish);
    let searched = earlier.take(MAX_UNSAVED_VERSIONS + VERSIONS_SEARCHED);
    searched.map(|info| ExtentId { publish: info.publish, ..extent }).collect()
}

/// The holders of the same extent in the model's newest version, if that has the same layout.
pub(super) fn newest_holders(catalog: &Catalog, extent: ExtentId) -> Option<Holders> {
    let Chain { index, layout, model } = Chain::of(catalog, extent)?;
    let newest = catalog.models.get(model)?.visible().next_back()?;
    (newest.info.layout == layout).then(|| newest.extents[index as usize].holders)
}

/// If the extent has a stand-in: every store that its versions name, back to the last one without. Between them, they
/// have a second copy of the base and of each delta.
pub(super) fn stores_with_parts(catalog: &Catalog, extent: ExtentId) -> BTreeSet<NodeId> {
    let (mut stores, placed) =
        (BTreeSet::new(), |it: &Version| it.extents.get(extent.index as usize).copied());
    let own =
        catalog.version_of(extent.publish).filter(|own| placed(own).is_some_and(|it| it.stand_in.is_some()));
    let Some((own, model)) = own.zip(catalog.model_of(extent.publish)) else { return stores };
    let is_earlier = |it: &&Version| it.info.layout == own.info.layout && it.info.number < own.info.number;
    let earlier = catalog.models[model].versions.values().rev().filter(is_earlier);
    for placed in [own].into_iter().chain(earlier).filter_map(placed) {
        stores.extend(placed.stores());
        if placed.stand_in.is_none() {
            break;
        }
    }
    stores
}

/// The rank's extents in the model's newest version, if that has the group's layout.
pub(super) fn of(catalog: &Catalog, group: &NewGroup, rank: u32) -> Option<Predecessor> {
    let version = catalog.models.get(&group.model)?.visible().next_back()?;
    if version.info.layout != group.layout {
        return None;
    }
    let extents = group.extents[rank as usize].clone().map(|index| (index, version.extents[index as usize]));
    Some(Predecessor { publish: version.info.publish, manifest: catalog.manifest(extents) })
}

/// The number of the model's newest version, if that has another layout than the group.
pub(super) fn in_other_layout(catalog: &Catalog, group: &NewGroup) -> Option<u64> {
    let newest = &catalog.models.get(&group.model)?.visible().next_back()?.info;
    (newest.layout != group.layout).then_some(newest.number)
}
