//! Cuts a file's tensors into reads of bounded size, each of which is one run of the file.

use reshard_client::Shard;

use super::header::Entry;

/// Boxes whose bytes follow each other in the file.
#[derive(Default)]
pub struct Batch {
    /// Counted from the end of the header.
    pub offset: u64,
    pub bytes: u64,
    pub shards: Vec<Shard>,
}

/// Batches of at most `limit` bytes, which is at least one element, that cover all the entries in order.
pub fn batches(entries: &[Entry], limit: u64) -> Vec<Batch> {
    let mut batches: Vec<Batch> = Vec::new();
    for shard in entries.iter().filter(|entry| entry.bytes() > 0).flat_map(|entry| pieces(entry, limit)) {
        if batches.last().is_none_or(|last| last.bytes + shard.bytes() > limit) {
            let offset = batches.last().map_or(0, |last| last.offset + last.bytes);
            batches.push(Batch { offset, ..Batch::default() });
        }
        let batch = batches.last_mut().expect("there is one by now");
        batch.bytes += shard.bytes();
        batch.shards.push(shard);
    }
    batches
}

/// Cuts along the outermost axis whose slices fit, taking the axes outside it one index at a time.
fn pieces(entry: &Entry, limit: u64) -> Vec<Shard> {
    let Entry { name, dtype, shape, .. } = entry;
    if entry.bytes() <= limit {
        return vec![Shard::whole(name, *dtype, shape)];
    }
    let slice_bytes = |axis: usize| shape[axis + 1..].iter().product::<u64>() * dtype.size() as u64;
    let axis = (0..shape.len()).find(|&axis| slice_bytes(axis) <= limit).expect("one element fits");
    let step = limit / slice_bytes(axis);
    let mut pieces = Vec::new();
    for outer in 0..shape[..axis].iter().product() {
        let (mut offset, mut size, mut rest) = (vec![0; shape.len()], shape.clone(), outer);
        for outside in (0..axis).rev() {
            (offset[outside], size[outside], rest) = (rest % shape[outside], 1, rest / shape[outside]);
        }
        for start in (0..shape[axis]).step_by(step as usize) {
            (offset[axis], size[axis]) = (start, step.min(shape[axis] - start));
            pieces.push(Shard::part(name, *dtype, shape, &offset, &size));
        }
    }
    pieces
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The row-major positions in the tensor of a box's elements.
    fn positions(shard: &Shard, shape: &[u64]) -> Vec<u64> {
        (0..shape.len()).fold(vec![0], |outer, axis| {
            let start = shard.offset.as_ref().map_or(0, |offset| offset[axis]);
            let along = |position: &u64| {
                let first = position * shape[axis] + start;
                first..first + shard.size[axis]
            };
            outer.iter().flat_map(along).collect()
        })
    }

    #[test]
    fn batches_give_every_element_once_and_in_order() {
        let shape = vec![2, 3, 4, 5];
        let entry = Entry { name: "t".into(), dtype: "i16".parse().unwrap(), shape, range: 0..240 };
        for limit in 2..250 {
            let mut seen = Vec::new();
            for batch in batches(std::slice::from_ref(&entry), limit) {
                assert!(batch.bytes <= limit && batch.offset == 2 * seen.len() as u64, "limit {limit}");
                seen.extend(batch.shards.iter().flat_map(|shard| positions(shard, &entry.shape)));
            }
            assert_eq!(seen, (0..120).collect::<Vec<_>>(), "limit {limit}");
        }
    }
}
