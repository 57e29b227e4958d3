//! Passing one view's patches from a node to its reader as they arrive, so that it verifies them while it waits for the
//! rest. See `journal/real-size.md`.

use std::pin::pin;

use reshard_base::{Hash, Result};
use reshard_net::Connection;
use reshard_proto::{
    Manifest,
    message::{DataResponse, Patch},
};
use reshard_session::serve::{Failure, reply, working};

use super::Patching;

/// A message takes no more patches once it has this many bytes.
const MESSAGE_BYTES: u64 = 1 << 20;
/// A reader is woken once this many more extents have arrived, and at the end.
const EXTENTS_TO_WAKE: usize = 128;

/// One reader's place in the order in which a patching's extents arrive.
struct Handover<'a> {
    patching: &'a Patching,
    place: usize,
    manifest: &'a Manifest,
    sent: usize,
}

impl Handover<'_> {
    fn unsent(&self) -> usize {
        self.patching.shelf.borrow().arrivals.len().saturating_sub(self.sent)
    }

    async fn has_enough(&self) -> bool {
        let mut shelf = self.patching.shelf.clone();
        shelf.wait_for(|shelf| shelf.arrivals.len() >= self.sent + EXTENTS_TO_WAKE).await.is_ok()
    }

    /// It leaves out what was pulled ahead and isn't what was committed, for which filling fails.
    fn next_message(&mut self) -> Vec<(u32, Patch)> {
        let shelf = self.patching.shelf.borrow();
        let (mut patches, mut bytes) = (Vec::new(), 0);
        while let Some(&extent) = shelf.arrivals.get(self.sent).filter(|_| bytes < MESSAGE_BYTES) {
            self.sent += 1;
            let (digest, bundle) = &shelf.bundles[&extent];
            let is_committed =
                self.manifest.extents.get(extent as usize).is_some_and(|it| it.digest == *digest);
            if let Some(patch) = self.patching.patch_at(self.place, bundle).filter(|_| is_committed) {
                bytes += patch.bytes();
                patches.push((extent, patch.clone()));
            }
        }
        patches
    }
}

/// Sends a view's patches while `fill` runs. It gives the reason if the view must be staged whole after all.
pub(crate) async fn send_patches(
    connection: &mut Connection,
    patching: &Patching,
    view: Hash,
    manifest: &Manifest,
    fill: impl Future<Output = Result<()>>,
) -> Result<Result<(), &'static str>, Failure> {
    let (place, order) = patching.place_and_order(view);
    let digests = manifest.extents.iter().map(|entry| entry.digest).collect();
    reply(connection, DataResponse::Patching { order, digests }, &[]).await?;
    let mut handover = Handover { patching, place, manifest, sent: 0 };
    let (mut fill, mut is_filled) = (pin!(fill), false);
    while !is_filled || handover.unsent() > 0 {
        if !is_filled {
            let more = async {
                tokio::select! {
                    biased;
                    filled = &mut fill => filled.map(|()| true),
                    true = handover.has_enough() => Ok(false),
                }
            };
            is_filled = working(connection, more).await?;
        }
        // Even an empty message goes, since it stands for the keepalive that this wait was too short for.
        reply(connection, DataResponse::Patches(handover.next_message()), &[]).await?;
    }
    Ok(patching.given_up().map_or(Ok(()), Err))
}
