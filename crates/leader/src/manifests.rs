//! One manifest for all the hosts that resolve a version together.

use std::sync::Arc;

use reshard_base::Result;

use reshard_catalog::Catalog;
use reshard_wire::{Manifest, Placed, message::Resolved};

/// The manifest that was made last, and the extents that it lists. The catalog can't edit those in place while they are shared.
#[derive(Debug, Default)]
pub(super) struct LastManifest(Option<(Arc<[Placed]>, Manifest)>);

impl LastManifest {
    /// Gives what [`Catalog::describe`] gives.
    pub fn describe(&mut self, catalog: &Catalog, model: &str, number: u64) -> Result<Resolved> {
        catalog.describe_with(model, number, |extents| {
            self.0.take_if(|(listed, manifest)| {
                !Arc::ptr_eq(listed, extents)
                    || manifest.stores.iter().any(|it| *it != catalog.manifest_store(it.id))
            });
            let make = || (extents.clone(), catalog.manifest((0..).zip(extents.iter().copied())));
            self.0.get_or_insert_with(make).1.clone()
        })
    }
}
