//! The tensors that one rank of an import publishes, read into memory.

use std::{ops::Range, sync::Arc};

use indicatif::ProgressBar;
use reshard_base::Result;
use reshard_client::Shard;
use reshard_memory::Memory;

use super::checkpoint::Checkpoint;

/// A large checkpoint is cut into several shares. They are read side by side, and only one is in memory twice.
const MAX_SHARES: usize = 8;
const MIN_SHARE_BYTES: u64 = 64 << 20;

pub struct Share {
    pub shards: Vec<Shard>,
    /// The shards' bytes, one after another.
    memory: Memory,
}

impl Share {
    /// Reads these of [`Checkpoint::tensors`].
    pub async fn read(checkpoint: Arc<Checkpoint>, places: Range<usize>, bar: ProgressBar) -> Result<Self> {
        let tensors: Vec<_> = checkpoint.tensors().take(places.end).skip(places.start).collect();
        let mut memory = Memory::private(tensors.iter().map(|(_, entry)| entry.bytes() as usize).sum())?;
        let (mut shards, mut rest) = (Vec::new(), &mut memory[..]);
        for (part, entry) in tensors {
            let bytes = rest.split_off_mut(..entry.bytes() as usize).expect("a share is its tensors");
            tokio::task::block_in_place(|| part.read(entry, bytes))?;
            shards.push(Shard::whole(&entry.name, entry.dtype, &entry.shape));
            bar.inc(entry.bytes());
            // This is where Ctrl-C, or another share's failure, ends the reading.
            tokio::task::yield_now().await;
        }
        Ok(Self { shards, memory })
    }

    /// Each shard's bytes.
    pub fn arrays(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.memory[..];
        let take =
            move |shard: &Shard| rest.split_off(..shard.bytes() as usize).expect("a share is its tensors");
        self.shards.iter().map(take)
    }
}

/// Cuts the tensors into runs of about equal bytes, so that each is read in order.
pub fn share_out(sizes: &[u64]) -> Vec<Range<usize>> {
    let target = sizes.iter().sum::<u64>().div_ceil(MAX_SHARES as u64).max(MIN_SHARE_BYTES);
    let mut shares = Vec::new();
    let (mut start, mut bytes) = (0, 0);
    for (index, size) in sizes.iter().enumerate() {
        if bytes >= target && shares.len() + 1 < MAX_SHARES {
            shares.push(start..index);
            (start, bytes) = (index, 0);
        }
        bytes += size;
    }
    shares.push(start..sizes.len());
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_checkpoint_gets_several_shares() {
        assert_eq!(share_out(&[1000; 5]), vec![0..5; 1]);
        assert_eq!(share_out(&[1 << 30; 17]), [0..3, 3..6, 6..9, 9..12, 12..15, 15..17]);
        let with_an_empty_tensor = share_out(&[&[1 << 30; 8][..], &[0]].concat());
        assert_eq!(with_an_empty_tensor[6..], [6..7, 7..9]);
    }
}
