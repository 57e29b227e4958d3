//! Where each array is in the snapshot.

use std::ops::Range;

use super::SnapshotPlan;
use crate::{
    DType,
    transfer::{Batch, Bundle},
};

/// Where one array is in the snapshot.
#[derive(Debug)]
pub(super) struct Stretch {
    pub bytes: Range<u64>,
    pub bundle: u32,
    pub member: u32,
}

/// The stretches of all members, in the snapshot's order.
pub(super) fn stretches(bundles: &[Bundle]) -> Vec<Stretch> {
    let mut stretches = Vec::new();
    for (bundle, number) in bundles.iter().zip(0..) {
        let Batch { cut, places } = &bundle.batches[0];
        for (member, place) in bundle.members.iter().zip(0..) {
            let skipped = u64::from(member.position - bundle.members[0].position) * cut.position_stride;
            let start = places[0].packed + skipped;
            stretches.push(Stretch {
                bytes: start..start + cut.position_stride,
                bundle: number,
                member: place,
            });
        }
    }
    stretches.sort_unstable_by_key(|stretch| stretch.bytes.start);
    stretches
}

pub(super) fn overlapping(stretches: &[Stretch], bytes: Range<u64>) -> &[Stretch] {
    let stretches = &stretches[stretches.partition_point(|stretch| stretch.bytes.end <= bytes.start)..];
    &stretches[..stretches.partition_point(|stretch| stretch.bytes.start < bytes.end)]
}

impl SnapshotPlan {
    /// A stretch's shard, and its stored dtype.
    pub(super) fn source_of(&self, stretch: &Stretch) -> (u32, DType) {
        let bundle = &self.bundles[stretch.bundle as usize];
        (bundle.members[stretch.member as usize].shard, bundle.stored_dtype)
    }
}
