//! Reading extent files: with checks, or as far as they can be mended.

use std::{io, ops::Range, path::Path};

use bytes::Bytes;
use reshard_base::{Checksum, Context, Result, checksum};
use reshard_plan::{CHUNK_BYTES, MAX_EXTENT_BYTES, chunk_checksum};
use reshard_wire::{
    Seal,
    chain::Link,
    salvage::{Outline, Scraps},
};

use super::ExtentFile;
use crate::{
    disk::{Attributes, Disk, FileReader},
    fault::Fault,
    header::{DeltaFrame, HEADER_BYTES, Header},
    parity::{Shape, Tail, salvage},
};

/// Whether a file's bytes are worth leaving in the page cache.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Wanted {
    Once,
    Again,
}

impl Wanted {
    fn read_at(self, file: &dyn FileReader, bytes: &mut [u8], offset: usize) -> io::Result<()> {
        match self {
            Self::Once => file.read_once_at(bytes, offset),
            Self::Again => file.read_at(bytes, offset),
        }
    }
}

impl ExtentFile {
    /// Fills `bytes` with the extent's chunks from `first_chunk` on, checked.
    pub fn read(&self, seal: &Seal, first_chunk: usize, bytes: &mut [u8]) -> Result<(), Fault> {
        self.with_reader(|file| {
            file.read_at(bytes, HEADER_BYTES + first_chunk * CHUNK_BYTES)?;
            check_chunks(seal, first_chunk, bytes)
        })
    }

    /// Reads one chunk past the page cache. The caller must check it, or what it makes of it.
    pub fn read_unchecked(&self, chunk: usize, bytes: &mut [u8]) -> Result<(), Fault> {
        self.with_reader(|file| file.read_once_at(bytes, HEADER_BYTES + chunk * CHUNK_BYTES))
    }

    /// [`Self::read`] for a file that is damaged, which mends its bad blocks from its parity.
    pub fn read_mending(&self, seal: &Seal, first_chunk: usize, bytes: &mut [u8]) -> Result<(), Fault> {
        // A file that can't be named may have a tail all the same. If it has none, nothing matches and nothing changes.
        let shape = Shape { body_len: seal.len as usize };
        self.with_reader(|file| {
            salvage(file, shape, first_chunk * CHUNK_BYTES, bytes)?;
            check_chunks(seal, first_chunk, bytes)
        })
    }

    /// Reads a delta, checked.
    pub fn read_delta(&self, link: &Link) -> Result<Vec<u8>, Fault> {
        let mut delta = vec![0; link.len as usize];
        self.with_reader(|file| {
            file.read_at(&mut delta, HEADER_BYTES + DeltaFrame::of(link).delta().start)?;
            require(checksum(&delta) == link.sum, "a delta's checksum is wrong")
        })?;
        Ok(delta)
    }

    /// [`Self::read_delta`] into memory that is reused. The heap would give each chain's deltas fresh pages.
    pub fn borrow_delta(&self, link: &Link, wanted: Wanted) -> Result<Bytes, Fault> {
        let frame = DeltaFrame::of(link);
        let mut body = self.files.deltas.take(frame.len().next_power_of_two())?;
        self.with_reader(|file| {
            wanted.read_at(file, &mut body[..frame.len()], HEADER_BYTES)?;
            require(chunk_checksum(&body[frame.delta()]) == link.sum, "a delta's checksum is wrong")
        })?;
        Ok(Bytes::from_owner(body).slice(frame.delta()))
    }

    /// Reads all that is left of a damaged delta, and mends its bad blocks from the file's parity.
    pub fn read_scraps(&self, link: &Link) -> Result<Scraps, Fault> {
        let frame = DeltaFrame::of(link);
        self.scraps(frame.len(), 0..frame.len(), frame.delta())
    }

    /// [`Self::read_scraps`] for one chunk of a whole extent.
    pub fn read_chunk_scraps(&self, seal: &Seal, chunk: usize) -> Result<Scraps, Fault> {
        let len = chunk_len(seal, chunk);
        self.scraps(seal.len as usize, chunk * CHUNK_BYTES..chunk * CHUNK_BYTES + len, 0..len)
    }

    /// Reads a `span` of a body of this length, and gives the `wanted` part of that.
    fn scraps(&self, body_len: usize, span: Range<usize>, wanted: Range<usize>) -> Result<Scraps, Fault> {
        // As in `read_mending`, a file that can't be named may have a tail all the same.
        let (shape, mut bytes) = (Shape { body_len }, vec![0; span.len()]);
        let doubtful = self.with_reader(|file| salvage(file, shape, span.start, &mut bytes))?;
        let in_wanted = |at: usize| (at.clamp(wanted.start, wanted.end) - wanted.start) as u32;
        let doubtful = doubtful.into_iter().map(|Range { start, end }| in_wanted(start)..in_wanted(end));
        Ok(Scraps { doubtful: doubtful.collect(), bytes: bytes[wanted].to_vec() })
    }

    /// Syncs the file and its name, which a process that crashed may have left unsynced.
    pub fn sync(&self) -> Result<(), Fault> {
        self.with_reader(|file| file.sync())?;
        Ok(self.files.disk.sync_names().context(|| format!("syncing {:?}", self.files.disk.dir()))?)
    }

    /// Whether it can mend a bad block of its own. The files of earlier releases can't.
    pub fn has_parity(&self) -> bool {
        self.slot().has_tail
    }

    /// Whether anything has written to the file or replaced it since this process last wrote it or read it back.
    /// That takes no reading, and a file that is gone is damaged.
    pub fn has_changed(&self) -> Result<bool, Fault> {
        Ok(Some(self.attributes_now()?) != *self.attributes.lock())
    }

    /// Reads a little from the disk itself, since the kernel describes files from its cache even if the disk is dead.
    pub fn touch(&self) -> Result<(), Fault> {
        self.with_reader(|file| file.forget_cache().and_then(|()| read_header(file)).map(drop))
    }

    /// Takes the file out of the page cache. A failure costs only memory, and the next read meets its cause.
    pub fn forget_cache(&self) {
        _ = self.with_reader(|file| file.forget_cache());
    }

    /// Checks a whole extent's file on the disk.
    pub fn verify(&self, seal: &Seal) -> Result<(), Fault> {
        self.verify_and_lend(seal, |_, _| {})
    }

    /// [`Self::verify`], which lends `visit` each chunk that has passed, while that is in the processor's cache.
    pub fn verify_and_lend(&self, seal: &Seal, mut visit: impl FnMut(usize, &mut [u8])) -> Result<(), Fault> {
        self.read_back(Header::of_extent(seal), Wanted::Once, |chunk, bytes| {
            check_chunks(seal, chunk, bytes).map(|()| visit(chunk, bytes))
        })
    }

    /// Checks a delta's file on the disk, and leaves it in the page cache until [`Self::forget_cache`].
    pub fn verify_delta(&self, link: &Link) -> Result<(), Fault> {
        let (frame, mut sum) = (DeltaFrame::of(link), Checksum::default());
        self.read_back(Header::of_delta(link), Wanted::Again, |chunk, bytes| {
            let delta = frame.delta_in(chunk * CHUNK_BYTES, bytes);
            sum.update(delta.ok_or_else(|| io::Error::other("a delta's frame is wrong"))?);
            let is_last = chunk * CHUNK_BYTES + bytes.len() == frame.len();
            require(!is_last || sum.finish() == link.sum, "a delta's checksum is wrong")
        })
    }

    /// Checks the header and the tail, and has `check_chunk` check each chunk of the body. All come from the disk itself.
    fn read_back(
        &self,
        right: Header,
        wanted: Wanted,
        mut check_chunk: impl FnMut(usize, &mut [u8]) -> io::Result<()>,
    ) -> Result<(), Fault> {
        let (attributes, len, mut buffer) =
            (self.attributes_now()?, self.slot().len, self.files.chunk_buffer()?);
        let mut tail = self.has_parity().then(|| self.files.begin_tail(&right, len)).transpose()?;
        self.with_reader(|file| {
            file.forget_cache()?;
            let header = read_header(file)?;
            require(header.label().ok() == right.label().ok(), "its header is wrong")?;
            for (chunk, start) in (0..len).step_by(CHUNK_BYTES).enumerate() {
                let bytes = &mut buffer[..CHUNK_BYTES.min(len - start)];
                wanted.read_at(file, bytes, HEADER_BYTES + start)?;
                tail.iter_mut().for_each(|tail| tail.add(start, bytes));
                check_chunk(chunk, bytes)?;
            }
            let starts = (HEADER_BYTES + Shape { body_len: len }.head_len()..).step_by(CHUNK_BYTES);
            for (start, part) in starts.zip(tail.as_ref().map_or(&[][..], Tail::bytes).chunks(CHUNK_BYTES)) {
                file.read_at(&mut buffer[..part.len()], start)?;
                require(buffer.starts_with(part), "its parity is wrong")?;
            }
            Ok(())
        })?;
        *self.attributes.lock() = Some(attributes);
        Ok(())
    }

    /// Checksums the chunks as they are, for a file that has no seal to check them against. Nothing says whether such
    /// a file ends with a tail, so it is outlined both ways.
    pub fn outlines(&self) -> Result<Vec<Outline>> {
        let len = self.slot().len;
        let lens = Shape::of_file(HEADER_BYTES + len).map(|shape| shape.body_len).into_iter().chain([len]);
        lens.map(|len| self.outline(len.min(MAX_EXTENT_BYTES))).collect()
    }

    fn outline(&self, len: usize) -> Result<Outline> {
        let (mut sums, mut buffer) = (Vec::new(), self.files.chunk_buffer()?);
        for start in (0..len).step_by(CHUNK_BYTES) {
            let chunk = &mut buffer[..CHUNK_BYTES.min(len - start)];
            sums.push(match self.with_reader(|file| file.read_at(chunk, HEADER_BYTES + start)) {
                Ok(()) => Some(checksum(chunk)),
                Err(Fault::Damaged(_)) => None,
                Err(fault) => return Err(fault.into()),
            });
        }
        Ok(Outline { len: len as u32, sums })
    }

    fn attributes_now(&self) -> Result<Attributes, Fault> {
        self.files.disk.attributes(self.path()).map_err(|error| unreadable(self.path(), error))
    }

    fn with_reader<T>(&self, read: impl FnOnce(&dyn FileReader) -> io::Result<T>) -> Result<T, Fault> {
        let result = self.files.disk.read(self.path()).and_then(|file| read(&*file));
        result.map_err(|error| unreadable(self.path(), error))
    }
}

/// The length of one of an extent's chunks. The last may be short.
pub(crate) fn chunk_len(seal: &Seal, chunk: usize) -> usize {
    CHUNK_BYTES.min(seal.len as usize - chunk * CHUNK_BYTES)
}

pub(super) fn unreadable(path: &Path, error: io::Error) -> Fault {
    Fault::of_file(format!("reading {path:?}"), error)
}

/// A file that ends within its header may still have the seal, so zeros stand in for the rest.
pub(super) fn read_header(file: &dyn FileReader) -> io::Result<Header> {
    let mut header = Header([0; HEADER_BYTES]);
    let len = file.size()?.min(HEADER_BYTES as u64) as usize;
    file.read_at(&mut header.0[..len], 0)?;
    Ok(header)
}

fn check_chunks(seal: &Seal, first: usize, bytes: &[u8]) -> io::Result<()> {
    require(seal.matches(first, bytes), "a chunk's checksum is wrong")
}

fn require(is_right: bool, otherwise: &str) -> io::Result<()> {
    is_right.then_some(()).ok_or_else(|| io::Error::other(otherwise))
}
