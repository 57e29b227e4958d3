//! How large the catalog is. Every voter keeps all of it in memory, and a voter that joins gets it in one message.

use std::collections::BTreeSet;

use reshard_base::{Error, Scope};

use super::{Catalog, Model};
use reshard_wire::limits::MAX_CATALOG_BYTES;

/// What the models under one quota may take, so that no team fills the catalog for all.
const MAX_QUOTA_BYTES: u64 = MAX_CATALOG_BYTES / 2;
/// More than one extent of a manifest takes in a snapshot.
const BYTES_PER_EXTENT: u64 = 48;
/// What a third holder adds to that.
const BYTES_PER_HOLDER: u64 = 9;
/// More than a pin takes besides its name.
const BYTES_PER_PIN: u64 = 12;
/// The same for its entry in the record for an archive.
const BYTES_PER_RECORDED_PIN: u64 = 80;
/// More than a version or a model takes besides its names, its `meta` and its extents.
const BYTES_PER_RECORD: u64 = 384;

impl Catalog {
    /// About how many bytes its models and layouts take in a snapshot. The rest is bounded by the clients that live.
    pub fn bytes(&self) -> u64 {
        let models = self.models.iter().map(|(name, model)| bytes_of(name, model));
        models.chain(self.layouts.values().map(|layout| layout.len() as u64)).sum()
    }

    /// The quotas whose models take more than half of what the catalog may have.
    pub fn quotas_past_their_share(&self) -> Vec<Scope> {
        let is_past = |scope: &&Scope| {
            let models = || self.models.iter().filter(|(name, _)| scope.has(name));
            let layouts: BTreeSet<_> =
                models().flat_map(|(_, model)| model.versions.values().map(|it| it.info.layout)).collect();
            let layouts = layouts.iter().filter_map(|hash| Some(self.layouts.get(hash)?.len() as u64));
            models().map(|(name, model)| bytes_of(name, model)).chain(layouts).sum::<u64>() > MAX_QUOTA_BYTES
        };
        self.quotas.keys().filter(|scope| scope.is_limited()).filter(is_past).cloned().collect()
    }
}

fn bytes_of(name: &str, model: &Model) -> u64 {
    let further_holders = model.settings.copies.count() as u64 - 2;
    let versions = model.versions.values().map(|version| {
        let text = name.len() + version.info.run.len() + version.info.meta.as_ref().map_or(0, String::len);
        BYTES_PER_RECORD
            + text as u64
            + (BYTES_PER_EXTENT + further_holders * BYTES_PER_HOLDER) * version.extents.len() as u64
    });
    let recorded = model.pin_ledger().into_iter().flat_map(|it| it.record.pins.keys());
    let recorded = recorded.map(|pin| BYTES_PER_RECORDED_PIN + pin.len() as u64);
    let pins = model.pins.by_name().keys().map(|pin| BYTES_PER_PIN + pin.len() as u64);
    let past = model.past.iter().map(|past| past.bytes());
    BYTES_PER_RECORD + name.len() as u64 + versions.chain(pins).chain(recorded).chain(past).sum::<u64>()
}

/// The refusal for a model under one of [`Catalog::quotas_past_their_share`].
pub fn past_its_share(model: &str) -> Error {
    Error::full(format!(
        "the versions, metadata and pins under the quota of model {model:?} take half of the catalog, {} MiB, which is \
         the most for one quota; `unpin` or `rm` old versions, or lower `retain`",
        MAX_QUOTA_BYTES >> 20
    ))
}
