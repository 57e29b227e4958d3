//! Reading extent files: with checks.

use std::{io, path::Path};

use bytes::Bytes;
use reshard_base::{Checksum, Context, Result, checksum};
use reshard_plan::{CHUNK_BYTES, chunk_checksum};
use reshard_wire::{Seal, chain::Link};

use super::{ExtentFile, Form};
use crate::{
    coded::decode_slot,
    disk::{Attributes, Disk, FileReader},
    fault::Fault,
    header::{DeltaFrame, HEADER_BYTES, Header},
    parity::{Shape, Tail},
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
        self.read_chunks(self.form(), first_chunk, bytes, |file, bytes, offset| {
            file.read_at(bytes, HEADER_BYTES + offset)
        })?;
        check_chunks(seal, first_chunk, bytes).map_err(|error| self.fault(error))
    }

    /// Reads one chunk past the page cache. The caller must check it, or what it makes of it.
    pub fn read_unchecked(&self, chunk: usize, bytes: &mut [u8]) -> Result<(), Fault> {
        self.read_chunks(self.form(), chunk, bytes, |file, bytes, offset| {
            file.read_once_at(bytes, HEADER_BYTES + offset)
        })
    }

    /// Fills `bytes` with chunks, unchecked. `read` gives the body's bytes from an offset on.
    pub(super) fn read_chunks(
        &self,
        form: Form,
        first_chunk: usize,
        bytes: &mut [u8],
        read: impl Fn(&dyn FileReader, &mut [u8], usize) -> io::Result<()>,
    ) -> Result<(), Fault> {
        let Some(coded) = form else {
            return self.with_reader(|file| read(file, bytes, first_chunk * CHUNK_BYTES));
        };
        let mut buffer = self.files.chunk_buffer()?;
        self.with_reader(|file| {
            require(first_chunk * CHUNK_BYTES + bytes.len() <= coded.len as usize, "it has no such chunk")?;
            (first_chunk..).zip(bytes.chunks_mut(CHUNK_BYTES)).try_for_each(|(chunk, bytes)| {
                let slot = coded.slot(chunk);
                read(file, &mut buffer[..slot.len()], slot.start)?;
                decode(&buffer[..slot.len()], bytes)
            })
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
        let mut check =
            |chunk, bytes: &mut [u8]| check_chunks(seal, chunk, bytes).map(|()| visit(chunk, bytes));
        let Some(coded) = self.form() else {
            return self.read_back(Header::of_extent(seal), Wanted::Once, check);
        };
        let mut buffer = self.files.chunk_buffer()?;
        self.read_back(Header::of_coded(seal, coded), Wanted::Once, |chunk, slot| {
            let bytes = &mut buffer[..chunk_len(seal, chunk)];
            decode(slot, bytes).and_then(|()| check(chunk, bytes))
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

    /// Checks the header and the tail, and has `check_chunk` check each chunk or slot of the body. All come from the disk.
    fn read_back(
        &self,
        right: Header,
        wanted: Wanted,
        mut check_chunk: impl FnMut(usize, &mut [u8]) -> io::Result<()>,
    ) -> Result<(), Fault> {
        let (attributes, len, mut buffer) =
            (self.attributes_now()?, self.slot().len, self.files.chunk_buffer()?);
        let stride = self.form().map_or(CHUNK_BYTES, |coded| coded.stride as usize);
        let mut tail = self.has_parity().then(|| self.files.begin_tail(&right, len)).transpose()?;
        self.with_reader(|file| {
            file.forget_cache()?;
            let header = read_header(file)?;
            require(header.label().ok() == right.label().ok(), "its header is wrong")?;
            for (chunk, start) in (0..len).step_by(stride).enumerate() {
                let bytes = &mut buffer[..stride.min(len - start)];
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

    fn attributes_now(&self) -> Result<Attributes, Fault> {
        self.files.disk.attributes(self.path()).map_err(|error| self.fault(error))
    }

    pub(super) fn fault(&self, error: io::Error) -> Fault {
        unreadable(self.path(), error)
    }

    pub(super) fn with_reader<T>(
        &self,
        read: impl FnOnce(&dyn FileReader) -> io::Result<T>,
    ) -> Result<T, Fault> {
        let result = self.files.disk.read(self.path()).and_then(|file| read(&*file));
        result.map_err(|error| self.fault(error))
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

fn decode(slot: &[u8], chunk: &mut [u8]) -> io::Result<()> {
    require(decode_slot(slot, chunk).is_some(), "a chunk's code is wrong")
}

pub(super) fn check_chunks(seal: &Seal, first: usize, bytes: &[u8]) -> io::Result<()> {
    require(seal.matches(first, bytes), "a chunk's checksum is wrong")
}

fn require(is_right: bool, otherwise: &str) -> io::Result<()> {
    is_right.then_some(()).ok_or_else(|| io::Error::other(otherwise))
}
