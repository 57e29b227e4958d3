//! Passing one view's patches from a node to its reader as they arrive, so that it verifies them while it waits for the
//! rest and for the commit. See `journal/sparse-deadline.md`.

use std::{
    pin::pin,
    sync::{Arc, Weak},
};

use futures::future::maybe_done;
use reshard_base::{Checksum, Hash, Result};
use reshard_net::Connection;
use reshard_session::serve::{Failure, Served, reply, working};
use reshard_wire::{
    Manifest,
    message::{LocalResponse, Patch, Shapes},
};

use super::{Patching, shelf::Contents};

/// A message takes no more patches once it has this many bytes.
const MESSAGE_BYTES: u64 = 4 << 20;
/// Short patches are gathered into writes of up to this many bytes, in a buffer that stays in the cache.
const WRITE_BYTES: usize = 256 << 10;
/// A reader is woken once this many more bytes have arrived for its host, and at the end.
const BYTES_TO_WAKE: u64 = 4 << 20;
/// Before the commit it has time to spare, and is also woken for each of this many equal parts of the parcels.
const PARTS_AHEAD: usize = 16;

/// One reader's place in the order in which a patching's extents arrive.
pub(crate) struct Handover {
    /// A reader that is paused mustn't keep the host's patches in memory.
    patching: Weak<Patching>,
    place: usize,
    /// How many parcels it has passed, and their bytes.
    sent: usize,
    passed_bytes: u64,
}

impl Handover {
    /// Continues the `earlier` one if that is of the same patching.
    pub fn new(patching: &Arc<Patching>, view: Hash, earlier: Option<Self>) -> Self {
        let (place, patching) = (patching.place_and_order(view).0, Arc::downgrade(patching));
        let earlier = earlier.filter(|it| it.patching.ptr_eq(&patching) && it.place == place);
        earlier.unwrap_or(Self { patching, place, sent: 0, passed_bytes: 0 })
    }

    /// Returns once enough has arrived to wake a reader that waits for the commit, which may be never.
    pub async fn wait_ahead(&self) {
        let parcels = self.patching.upgrade().map_or(0, |patching| patching.orders().parcels.len());
        self.wait_for_enough(parcels / PARTS_AHEAD + 1).await
    }

    async fn wait_for_enough(&self, parcels: usize) {
        let is_enough = |shelf: &Contents| {
            shelf.bytes >= self.passed_bytes + BYTES_TO_WAKE
                || shelf.arrivals.len().saturating_sub(self.sent) >= parcels
        };
        if let Some(mut shelf) = self.patching.upgrade().map(|patching| patching.shelf.contents.subscribe())
            && shelf.wait_for(is_enough).await.is_ok()
        {
            return;
        }
        std::future::pending().await
    }

    /// Sends the next patches. Even an empty message goes, since it stands for the keepalive that the wait before it
    /// was too short for.
    pub async fn send_some(&mut self, connection: &mut Connection) -> Served {
        let first = self.sent;
        let (mut extents, mut patches): (Vec<_>, Vec<_>) = self.next_message().into_iter().unzip();
        let mut sum = Checksum::default();
        patches.iter().flat_map(Patch::parts).for_each(|part| sum.update(part));
        // A cut has a sum that its reader verifies. A whole piece has only this checksum, which mustn't vouch for damage.
        let has_pieces = patches.iter().any(|patch| matches!(patch, Patch::Whole(_)));
        if has_pieces && !self.patching.upgrade().is_some_and(|it| it.are_sound(first..self.sent)) {
            (extents, patches, sum) = Default::default();
        }
        let mut message =
            Some(LocalResponse::Patches { extents, shapes: Shapes::of(&patches), sum: sum.finish() });
        let mut gathered = Vec::new();
        for patch in &patches {
            for part in patch.parts() {
                if gathered.len() + part.len() > WRITE_BYTES {
                    write(connection, &mut message, &gathered).await?;
                    gathered.clear();
                }
                match part.len() > WRITE_BYTES {
                    true => write(connection, &mut message, part).await?,
                    false => gathered.extend_from_slice(part),
                }
            }
        }
        write(connection, &mut message, &gathered).await
    }

    fn next_message(&mut self) -> Vec<((u32, Hash), Patch)> {
        let Some(patching) = self.patching.upgrade() else { return Vec::new() };
        let shelf = patching.shelf.contents.borrow();
        let (mut patches, mut bytes) = (Vec::new(), 0);
        while let Some(shelved) = shelf.arrivals.get(self.sent).filter(|_| bytes < MESSAGE_BYTES) {
            self.sent += 1;
            self.passed_bytes += shelved.body.len() as u64;
            if let Some((extent, patch)) = patching.patch_at(self.place, shelved) {
                bytes += patch.bytes();
                patches.push(((extent, shelved.digest), patch));
            }
        }
        patches
    }
}

/// Sends the next bytes of a payload, after its message if that has yet to go.
async fn write(connection: &mut Connection, message: &mut Option<LocalResponse>, bytes: &[u8]) -> Served {
    match message.take() {
        Some(message) => reply(connection, message, bytes).await,
        None if bytes.is_empty() => Ok(()),
        None => connection.send_payload(bytes).await.map_err(Failure::Broken),
    }
}

/// Sends those of a view's patches that an `earlier` handover hasn't, while `fill` runs. It gives the reason if the
/// view must be staged whole after all.
pub(crate) async fn send_patches(
    connection: &mut Connection,
    (patching, view): (&Arc<Patching>, Hash),
    earlier: Option<Handover>,
    manifest: &Manifest,
    fill: impl Future<Output = Result<()>>,
) -> Result<Result<(), &'static str>, Failure> {
    let digests = manifest.extents.iter().map(|entry| entry.digest).collect();
    reply(connection, LocalResponse::Patching { order: patching.place_and_order(view).1, digests }, &[])
        .await?;
    let mut handover = Handover::new(patching, view, earlier);
    let (mut fill, mut is_filled) = (pin!(maybe_done(fill)), false);
    while !is_filled || handover.sent < patching.shelf.contents.borrow().arrivals.len() {
        if !is_filled {
            let more = async {
                tokio::select! {
                    biased;
                    () = &mut fill => fill.as_mut().take_output().expect("it has just ended").map(|()| true),
                    () = handover.wait_for_enough(usize::MAX) => Ok(false),
                }
            };
            is_filled = working(connection, more).await?;
        }
        // A paused reader may take any time over this, and its host mustn't seem to be waiting for the patches meanwhile.
        let mut send = pin!(handover.send_some(connection));
        tokio::select! {
            biased;
            sent = &mut send => sent?,
            () = &mut fill, if !is_filled => send.await?,
        }
    }
    Ok(patching.given_up().map_or(Ok(()), Err))
}
