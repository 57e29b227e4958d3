//! The layout of an import: which rank publishes each tensor, and where in the files each extent's bytes are.

use std::ops::Range;

use bytes::Bytes;
use reshard_base::{ErrorCode, Result};
use reshard_plan::{Declaration, Layout, Shard, SnapshotPlan};

use super::{
    checkpoint::Checkpoint,
    sweep::{Run, Sweeper},
    volume::OpenFile,
};

/// A large checkpoint is cut into shares, each of which is a rank. Changing these would change the layout, and the next
/// import of a model would then be stored whole.
const MAX_SHARES: usize = 8;
const MIN_SHARE_BYTES: u64 = 64 << 20;

/// The first rank also has the small files.
pub fn lay_out(checkpoint: &Checkpoint) -> Result<(Layout, Sweeper)> {
    let mut files = Vec::from_iter(checkpoint.parts.iter().map(|part| part.file.clone()));
    // Each tensor has its file, and where it starts in that.
    let tensors = Vec::from_iter(checkpoint.tensors().map(|(file, entry)| {
        let start = checkpoint.parts[file].data_start + entry.range.start;
        (Shard::whole(&entry.name, entry.dtype, &entry.shape), (file, start))
    }));
    let shares = share_out(&Vec::from_iter(checkpoint.tensors().map(|(_, entry)| entry.bytes())));
    let mut tensors = tensors.into_iter();
    let mut ranks: Vec<(Vec<_>, Vec<_>)> =
        shares.iter().map(|share| tensors.by_ref().take(share.len()).unzip()).collect();
    for (shard, bytes) in checkpoint.extras.tensors() {
        ranks[0].extend([(shard, (files.len(), 0))]);
        files.push(OpenFile::InMemory(Bytes::clone(bytes)));
    }
    let declarations = ranks.iter().map(|(shards, _)| Declaration::new(shards, &[], ranks.len() as u32));
    let declarations: Result<Vec<_>> = declarations.collect();
    let layout = Layout::seal(&declarations.map_err(|error| error.with_code(ErrorCode::InvalidShards))?)?;

    let mut extents = vec![Vec::new(); layout.extent_count() as usize];
    for (rank, (shards, starts)) in (0..).zip(&ranks) {
        let mut extent = layout.extents_of(rank).start;
        for (shard, mut rest) in SnapshotPlan::new(&layout, rank, shards)?.places() {
            let (file, mut in_file) = starts[shard];
            while !rest.is_empty() {
                let info = layout.extent(extent);
                let (in_extent, bytes) =
                    (rest.start - info.offset, rest.end.min(info.offset + info.len) - rest.start);
                let run = Run { file, in_file, extent, in_extent: in_extent as usize, bytes: bytes as usize };
                extents[extent as usize].push(run);
                extent += u32::from(in_extent + bytes == info.len);
                (rest.start, in_file) = (rest.start + bytes, in_file + bytes);
            }
        }
    }
    Ok((layout, Sweeper { files, extents }))
}

/// Cuts the tensors into runs of about equal bytes, so that each is read in order.
fn share_out(sizes: &[u64]) -> Vec<Range<usize>> {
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
