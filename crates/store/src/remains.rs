//! Giving repair what is left of an extent: its ancestors, its seal, and deltas and single chunks from any file
//! that still has them.

use std::{cmp::Reverse, sync::Arc};

use bytes::Bytes;
use futures::TryFutureExt;
use reshard_base::{Error, Hash, Result};
use reshard_net::Connection;
use reshard_proto::{
    ExtentId, Seal,
    chain::{Link, State, check_seal},
    message::DataResponse,
    salvage::{MAX_OUTLINES, Outline, Remains, Scraps},
};
use reshard_session::serve::{Served, reply, working};

use super::{ExtentCopy, Store, copy::Nameless, fault::Fault, file::chunk_len, header::DeltaFrame};

impl Store {
    /// Sends what this store has of a state and its ancestors.
    pub async fn send_lineage(&self, connection: &mut Connection, state: State) -> Served {
        let lineage = self.index.lock().lineage(state);
        reply(connection, DataResponse::Lineage(lineage), &[]).await
    }

    /// Sends a delta, from whichever file has it right.
    pub async fn send_delta(self: &Arc<Self>, connection: &mut Connection, link: Link) -> Served {
        let read = self.on_disk_for(link.seal.id, move |store| store.find_delta(&link));
        let delta = working(connection, read.err_into()).await?;
        reply(connection, DataResponse::Done, &delta).await
    }

    /// This store's copies of a delta, those in quarantine included.
    fn copies_of_delta(&self, link: &Link) -> Vec<Arc<ExtentCopy>> {
        let is_same = |own: &Link| (own.parent, own.len, own.sum) == (link.parent, link.len, link.sum);
        let index = self.index.lock();
        let copies = index.candidates(State::of(&link.seal));
        copies.filter(|copy| copy.link.as_ref().is_some_and(is_same)).cloned().collect()
    }

    pub(super) fn find_delta(&self, link: &Link) -> Result<Bytes, Fault> {
        for copy in self.copies_of_delta(link) {
            match copy.read_delta(&self.index) {
                Ok((delta, true)) => return Ok(delta),
                other => _ = was_found(other.map(drop))?,
            }
        }
        Err(Fault::Absent(format!("store {} has no good delta of {}", self.id, link.seal.id)))
    }

    /// Sends what is left of a delta that this store has only damaged.
    pub async fn send_scraps(self: &Arc<Self>, connection: &mut Connection, link: Link, skip: u32) -> Served {
        reply_with_scraps(connection, self.on_disk(move |store| store.find_scraps(&link, skip))).await
    }

    /// Sends what is left of a chunk that this store has only damaged.
    pub async fn send_chunk_scraps(
        self: &Arc<Self>,
        connection: &mut Connection,
        seal: Seal,
        chunk: u32,
        skip: u32,
    ) -> Served {
        let chunk = check_chunk(&seal, chunk)?;
        reply_with_scraps(connection, self.on_disk(move |store| store.find_chunk_scraps(&seal, chunk, skip)))
            .await
    }

    pub(super) fn find_chunk_scraps(&self, seal: &Seal, chunk: usize, skip: u32) -> Result<Scraps, Fault> {
        let whole = self.index.lock().candidates(State::of(seal)).find(|copy| copy.link.is_none()).cloned();
        match (whole, skip) {
            (Some(whole), 0) => whole.with_file(&self.index, |file| file.read_chunk_scraps(seal, chunk)),
            (Some(_), _) => Err(self.absent(seal.id)),
            (None, _) => {
                self.likely_nameless(seal, seal.len as usize, skip)?.file.read_chunk_scraps(seal, chunk)
            }
        }
    }

    pub(super) fn find_scraps(&self, link: &Link, skip: u32) -> Result<Scraps, Fault> {
        let copies = self.copies_of_delta(link);
        if copies.is_empty() {
            return self
                .likely_nameless(&link.seal, DeltaFrame::of(link).len(), skip)?
                .file
                .read_scraps(link);
        }
        let copy = copies.get(skip as usize).ok_or_else(|| self.absent(link.seal.id))?;
        copy.with_file(&self.index, |file| file.read_scraps(copy.link.as_ref().expect("the copy is a delta")))
    }

    /// A file without a header, after `skip` likelier ones. First come those that claim the seal, then those with most of
    /// its chunks, and then those with a body of this length. None is ruled out, since the right one may be cut short.
    fn likely_nameless(&self, seal: &Seal, body_len: usize, skip: u32) -> Result<Arc<Nameless>, Fault> {
        let likeness = |outline: &Outline| {
            let chunks =
                outline.sums.iter().zip(&seal.sums).filter(|(own, sum)| **own == Some(**sum)).count();
            (chunks, outline.len as usize == body_len)
        };
        let (mut ranked, files) = (Vec::new(), self.index.lock().nameless());
        for file in files {
            let rank = (file.claim.as_ref() == Some(seal), file.outlines()?.iter().map(likeness).max());
            ranked.push((rank, file));
        }
        ranked.sort_by_key(|(rank, _)| Reverse(*rank));
        ranked.into_iter().nth(skip as usize).map(|(_, file)| file).ok_or_else(|| self.absent(seal.id))
    }

    /// Sends what this store knows of an extent.
    pub async fn send_remains(
        self: &Arc<Self>,
        connection: &mut Connection,
        id: ExtentId,
        digest: Hash,
    ) -> Served {
        let read = self.on_disk(move |store| Ok(store.remains(id, digest)?));
        let remains = working(connection, read.err_into()).await?;
        reply(connection, DataResponse::Remains(remains), &[]).await
    }

    fn remains(&self, id: ExtentId, digest: Hash) -> Result<Remains> {
        if let Ok(copy) = self.find_readable(id, digest) {
            return Ok(Remains::Seal(copy.seal.clone()));
        }
        let files = self.index.lock().nameless();
        let mut claims = files.iter().filter_map(|file| file.claim.as_ref());
        if let Some(seal) = claims.find(|claim| claim.id == id && claim.digest() == digest) {
            return Ok(Remains::Seal(seal.clone()));
        }
        let mut outlines = Vec::new();
        for file in files {
            file.forget_errors();
            let found = file.outlines()?;
            if let Some(seal) = found.iter().find_map(|outline| outline.seal(id, digest)) {
                return Ok(Remains::Seal(seal));
            }
            outlines.extend(found);
        }
        // Short files are the least likely to help, since an extent of one chunk can't be pieced together.
        outlines.sort_by_key(|outline| Reverse(outline.len));
        outlines.truncate(MAX_OUTLINES);
        Ok(Remains::Nameless(outlines))
    }

    /// Sends one chunk, from whichever file has it right.
    pub async fn send_chunk(self: &Arc<Self>, connection: &mut Connection, seal: Seal, chunk: u32) -> Served {
        let chunk = check_chunk(&seal, chunk)?;
        let read = self.on_disk_for(seal.id, move |store| store.find_chunk(&seal, chunk));
        let bytes = working(connection, read.err_into()).await?;
        reply(connection, DataResponse::Done, &bytes).await
    }

    pub(super) fn find_chunk(&self, seal: &Seal, chunk: usize) -> Result<Vec<u8>, Fault> {
        let mut bytes = vec![0; chunk_len(seal, chunk)];
        if let Ok(copy) = self.find_readable(seal.id, seal.digest())
            && was_found(self.rebuild(&copy, |rebuilder| rebuilder.fill(chunk, &mut bytes)))?
        {
            return Ok(bytes);
        }
        let files = self.index.lock().nameless();
        for nameless in files {
            let may_match = |outline: &Outline| {
                outline.sums.get(chunk).is_some_and(|sum| sum.is_none_or(|sum| sum == seal.sums[chunk]))
            };
            // A file with bytes added to its end has a wrong checksum for a last chunk that is right.
            let may_have_it =
                nameless.outlines()?.iter().any(may_match) || nameless.claim.as_ref() == Some(seal);
            if may_have_it && was_found(nameless.file.read_mending(seal, chunk, &mut bytes))? {
                return Ok(bytes);
            }
        }
        Err(Fault::Absent(format!("store {} has no good chunk {chunk} of {}", self.id, seal.id)))
    }
}

/// Checks a seal and the number of a chunk that a peer has sent.
fn check_chunk(seal: &Seal, chunk: u32) -> Result<usize> {
    check_seal(seal)?;
    let has_it = (chunk as usize) < seal.sums.len();
    has_it
        .then_some(chunk as usize)
        .ok_or_else(|| Error::invalid(format!("{} has no chunk {chunk}", seal.id)))
}

async fn reply_with_scraps(
    connection: &mut Connection,
    read: impl Future<Output = Result<Scraps, Fault>>,
) -> Served {
    let Scraps { doubtful, bytes } = working(connection, read.err_into()).await?;
    reply(connection, DataResponse::Scraps { doubtful }, &bytes).await
}

/// A failure that says nothing about the file stays one, so that no chunk is given up for lost because of it.
fn was_found(read: Result<(), Fault>) -> Result<bool> {
    match read {
        Ok(()) => Ok(true),
        Err(Fault::Failed(error)) => Err(error),
        Err(_) => Ok(false),
    }
}
