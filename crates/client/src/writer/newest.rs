//! The model's newest version, which alone says whether an infinity is old. See `journal/diverged-steps.md`.

use reshard_base::{ErrorKind, Result};
use reshard_plan::Checksums;
use reshard_session::expect;
use reshard_wire::{
    ExtentId, Selector,
    message::{CatalogRequest, CatalogResponse, Resolved},
};

use super::{rank::Rank, sealed::Sealed};

/// Unlike `Latest`, this passes over a version that has been removed.
pub(super) const NEWEST: Selector = Selector::After(0);

/// Tells whether the newest version has, as the extent with this index, the bytes with these checksums.
pub(super) type HasBytes = Box<dyn Fn(u32, Checksums) -> bool + Send>;

/// Asks the catalog, since a revert or a removal tells no writer. It gives `None` if the model has no version.
pub(super) async fn ask(rank: &Rank, model: &str) -> Result<Option<HasBytes>> {
    let request = CatalogRequest::Info { model: model.to_owned(), selector: NEWEST };
    let Resolved { version, manifest, .. } = match rank.session.call(&request).await {
        Err(error) if error.kind == ErrorKind::NotFound => return Ok(None),
        response => expect!(response?, CatalogResponse::Resolved(resolved) => resolved)?,
    };
    let layout = rank.layout.clone();
    Ok(Some(Box::new(move |index, sums| {
        let id = ExtentId { publish: version.publish, index };
        let digest = Sealed::new(id, layout.extent(index).len as u32, sums).digest();
        version.layout == layout.hash()
            && manifest.extents.get(index as usize).is_some_and(|entry| entry.digest == digest)
    })))
}
