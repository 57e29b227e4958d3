//! Where one staging's parcels are kept: in memory, or in a spill file.

use std::{
    ops::Deref,
    os::fd::BorrowedFd,
    sync::{Arc, OnceLock},
};

use reshard_base::{Error, Hash, Result};
use reshard_memory::Buffer;
use reshard_plan::Plan;
use reshard_proto::PublishId;

use crate::{Tally, spill::SpillFile};

/// A parcel that is in its slot, verified.
#[derive(Clone, Copy)]
pub(crate) struct Filled {
    /// The digest of the extent that it was cut from.
    pub digest: Hash,
    /// The checksum that the store gave it.
    pub sum: u64,
}

pub(crate) enum Space {
    Memory(Buffer),
    File(SpillFile),
}

impl Space {
    /// The name by which readers know it.
    pub fn id(&self) -> u64 {
        match self {
            Self::Memory(buffer) => buffer.id(),
            Self::File(file) => file.id,
        }
    }

    /// The descriptor that a reader is given.
    pub fn fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Memory(buffer) => buffer.memory().fd().expect("a node's staging buffers are shared"),
            Self::File(file) => file.fd(),
        }
    }

    pub fn buffer(&self) -> Option<&Buffer> {
        match self {
            Self::Memory(buffer) => Some(buffer),
            Self::File(_) => None,
        }
    }
}

/// A staged parcel's bytes.
pub(crate) enum ParcelBytes<'a> {
    InBuffer(&'a [u8]),
    Read(Vec<u8>),
}

impl Deref for ParcelBytes<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::InBuffer(bytes) => bytes,
            Self::Read(bytes) => bytes,
        }
    }
}

/// The space, and what is in it. Pulls in flight share it, so it can't be reused while one may write.
pub(crate) struct Slots {
    pub model: String,
    pub publish: PublishId,
    pub layout: Hash,
    pub demand: Hash,
    pub plan: Arc<Plan>,
    pub space: Space,
    pub filled: Box<[OnceLock<Filled>]>,
    /// Set if the spill file couldn't be written.
    pub failure: OnceLock<Error>,
    pub tally: Tally,
}

impl Slots {
    /// A parcel's place in the buffer.
    pub fn slot(&self, buffer: &Buffer, parcel: u32) -> *mut [u8] {
        let parcel = self.plan.parcel(parcel);
        assert!(parcel.offset + u64::from(parcel.len) <= buffer.memory().len() as u64);
        let start = buffer.memory().as_ptr().wrapping_add(parcel.offset as usize);
        std::ptr::slice_from_raw_parts_mut(start, parcel.len as usize)
    }

    pub fn get(&self, parcel: u32) -> Option<Filled> {
        self.filled.get(parcel as usize)?.get().copied()
    }

    /// The bytes of a parcel that is filled, if they are in memory.
    pub fn in_buffer(&self, parcel: u32) -> Option<&[u8]> {
        assert!(self.get(parcel).is_some());
        // SAFETY: the slot is inside the buffer, and nothing writes to a slot once it is filled.
        self.space.buffer().map(|buffer| unsafe { &*self.slot(buffer, parcel) })
    }

    /// Reads a filled parcel back from the spill file, and blocks meanwhile.
    pub fn read_back(&self, parcel: u32) -> Result<Vec<u8>> {
        let (Space::File(file), parcel) = (&self.space, self.plan.parcel(parcel)) else {
            unreachable!("a parcel in memory isn't read back")
        };
        let mut bytes = vec![0; parcel.len as usize];
        file.read(parcel.offset, &mut bytes).map(|()| bytes)
    }
}
