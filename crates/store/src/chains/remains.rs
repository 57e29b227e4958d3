//! Finding what is left of an extent: its seal, and deltas and single chunks from any file
//! that still has them.

use std::{cmp::Reverse, sync::Arc};

use bytes::Bytes;
use reshard_base::{Hash, Result};
use reshard_wire::{
    ExtentId, Seal,
    chain::{Link, State},
    salvage::{MAX_OUTLINES, Outline, Remains, Scraps},
};

use super::Chains;
use crate::{
    copy::{ExtentCopy, Nameless},
    fault::Fault,
    file::{Wanted, chunk_len},
    header::DeltaFrame,
};

impl Chains {
    /// This store's copies of a delta, those in quarantine included.
    fn copies_of_delta(&self, link: &Link) -> Vec<Arc<ExtentCopy>> {
        let is_same = |own: &Link| (own.parent, own.len, own.sum) == (link.parent, link.len, link.sum);
        let index = self.index.lock();
        let copies = index.candidates(State::of(&link.seal));
        copies.filter(|copy| copy.link.as_ref().is_some_and(is_same)).cloned().collect()
    }

    pub(crate) fn find_delta(&self, link: &Link) -> Result<Bytes, Fault> {
        let _probe = self.probe_after_errors();
        for copy in self.copies_of_delta(link) {
            match copy.read_delta(&self.index) {
                Ok((delta, true)) => return Ok(delta),
                other => _ = was_found(other.map(drop))?,
            }
        }
        Err(Fault::Absent(format!("store {} has no good delta of {}", self.id, link.seal.id)))
    }

    pub(crate) fn find_chunk_scraps(&self, seal: &Seal, chunk: usize, skip: u32) -> Result<Scraps, Fault> {
        let _probe = self.probe_after_errors();
        // A replacement that the disk has spoiled lies beside the file that it was to replace.
        let is_a_whole_file = |copy: &&Arc<ExtentCopy>| copy.link.is_none() && copy.is_on_disk();
        let wholes =
            Vec::from_iter(self.index.lock().candidates(State::of(seal)).filter(is_a_whole_file).cloned());
        if !wholes.is_empty() {
            let whole = wholes.get(skip as usize).ok_or_else(|| self.absent(seal.id))?;
            return whole.with_file(&self.index, |file| file.read_chunk_scraps(seal, file.form(), chunk));
        }
        let mut views = Vec::new();
        for nameless in self.likely_nameless(seal, seal.len as usize)? {
            views.extend(nameless.forms_for(seal)?.map(|form| (nameless.clone(), form)));
        }
        let (nameless, form) = views.get(skip as usize).ok_or_else(|| self.absent(seal.id))?;
        nameless.file.read_chunk_scraps(seal, *form, chunk)
    }

    pub(crate) fn find_scraps(&self, link: &Link, skip: u32) -> Result<Scraps, Fault> {
        let _probe = self.probe_after_errors();
        let copies = self.copies_of_delta(link);
        if copies.is_empty() {
            let files = self.likely_nameless(&link.seal, DeltaFrame::of(link).len())?;
            return files.get(skip as usize).ok_or_else(|| self.absent(link.seal.id))?.file.read_scraps(link);
        }
        let copy = copies.get(skip as usize).ok_or_else(|| self.absent(link.seal.id))?;
        copy.with_file(&self.index, |file| file.read_scraps(copy.link.as_ref().expect("the copy is a delta")))
    }

    /// The files without a header, the likeliest first. First come those that claim the seal, then those with most of
    /// its chunks, and then those with a body of this length. None is ruled out, since the right one may be cut short.
    fn likely_nameless(&self, seal: &Seal, body_len: usize) -> Result<Vec<Arc<Nameless>>> {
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
        Ok(ranked.into_iter().map(|(_, file)| file).collect())
    }

    pub(crate) fn remains(&self, id: ExtentId, digest: Hash) -> Result<Remains> {
        let _probe = self.probe_after_errors();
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

    pub(crate) fn find_chunk(&self, seal: &Seal, chunk: usize) -> Result<Vec<u8>, Fault> {
        let _probe = self.probe_after_errors();
        let mut bytes = vec![0; chunk_len(seal, chunk)];
        if let Ok(copy) = self.find_readable(seal.id, seal.digest())
            && was_found(self.rebuild(&copy, Wanted::Again, |rebuilder| rebuilder.fill(chunk, &mut bytes)))?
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
            for form in nameless.forms_for(seal)?.filter(|form| may_have_it || form.is_some()) {
                if was_found(nameless.file.read_mending(seal, form, chunk, &mut bytes))? {
                    return Ok(bytes);
                }
            }
        }
        Err(Fault::Absent(format!("store {} has no good chunk {chunk} of {}", self.id, seal.id)))
    }
}

/// A failure that says nothing about the file stays one, so that no chunk is given up for lost because of it.
fn was_found(read: Result<(), Fault>) -> Result<bool> {
    match read {
        Ok(()) => Ok(true),
        Err(Fault::Failed(error)) => Err(error),
        Err(_) => Ok(false),
    }
}
