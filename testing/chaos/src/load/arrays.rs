//! A reader's own arrays, which it keeps from one read to the next.

use std::{fs::File, io, ops::DerefMut};

use fastrand::Rng;
use memmap2::MmapMut;
use reshard_base::{Result, checksum};
use reshard_client::{DType, Destinations, Shard};
use rustix::fs::{MemfdFlags, memfd_create};

use crate::{
    models::{Model, Region},
    record::Way,
};

const POISON: u8 = 0xa5;

type Buffer = Box<dyn DerefMut<Target = [u8]> + Send + Sync>;

pub struct Arrays {
    pub model: Model,
    pub regions: Vec<Region>,
    pub shards: Vec<Shard>,
    buffers: Vec<Buffer>,
    /// The version that its present reader applied last.
    pub version: Option<u64>,
    /// The layout of the version that was applied last.
    pub layout: Option<reshard_base::Hash>,
    /// What the next patches count as, if its reader has just assumed a version.
    pub assumption: Option<Way>,
}

impl Arrays {
    /// Poisoned arrays. If they are `widened`, those of bf16 tensors are f32.
    pub fn new(model: Model, regions: Vec<Region>, widened: bool) -> Self {
        let mut shards = model.shards(&regions);
        for shard in shards.iter_mut().filter(|shard| widened && shard.dtype == DType::BF16) {
            (shard.dtype, shard.cast) = (DType::F32, true);
        }
        let buffers =
            shards.iter().map(|shard| Box::new(vec![POISON; shard.bytes() as usize]) as Buffer).collect();
        Self { model, regions, shards, buffers, version: None, layout: None, assumption: None }
    }

    /// Two sets of arrays at different addresses, which are the same memory.
    pub fn shared(model: Model, regions: &[Region]) -> Result<[Self; 2]> {
        let mut both = [(); 2].map(|()| Self::new(model, regions.to_vec(), false));
        for at in 0..regions.len() {
            let file = File::from(memfd_create("arrays", MemfdFlags::CLOEXEC).map_err(io::Error::from)?);
            file.set_len(both[0].shards[at].bytes())?;
            for arrays in &mut both {
                // SAFETY: the file keeps its length. Its bytes change under each mapping, which is what is on trial.
                arrays.buffers[at] = Box::new(unsafe { MmapMut::map_mut(&file) }?);
            }
        }
        Ok(both)
    }

    pub fn destinations(&mut self) -> Destinations<'_> {
        Destinations::contiguous(self.buffers.iter_mut().map(|buffer| &mut buffer[..]))
    }

    /// The checksum of each array, as it would be in the tensor's own dtype.
    pub fn sums(&self) -> Vec<u64> {
        let sum = |(shard, buffer): (&Shard, &Buffer)| {
            let elements = buffer.as_chunks::<4>().0;
            // An f32 that no bf16 gives is left as it is, so that the checksum is wrong.
            match shard.cast && elements.iter().all(|element| element[..2] == [0, 0]) {
                true => checksum(&Vec::from_iter(elements.iter().flat_map(|it| [it[2], it[3]]))),
                false => checksum(buffer),
            }
        };
        self.shards.iter().zip(&self.buffers).map(sum).collect()
    }

    /// Overwrites all of them.
    pub fn poison(&mut self) {
        self.buffers.iter_mut().for_each(|buffer| buffer.fill(POISON));
    }

    /// Flips a bit of one element, or swaps two neighbours, which a plain sum would miss.
    pub fn nick(&mut self, random: &mut Rng) {
        let at = random.usize(..self.buffers.len());
        let (buffer, size) = (&mut self.buffers[at], self.shards[at].dtype.size());
        let start = random.usize(..buffer.len() / size) * size;
        match buffer.get_mut(start..start + 2 * size).filter(|_| random.bool()) {
            Some(pair) => pair.rotate_left(size),
            None => buffer[start + random.usize(..size)] ^= 1 << random.u8(..8),
        }
    }

    /// Gives them other addresses, with the same contents.
    pub fn relocate(&mut self) {
        self.buffers = self.buffers.iter().map(|buffer| Box::new(buffer.to_vec()) as Buffer).collect();
    }
}
