//! Comparing two versions of different layouts, by reading the same boxes of both.

use futures::{StreamExt, TryStreamExt, future::try_join, stream};
use reshard_base::Result;
use reshard_plan::{Destinations, Shard, TensorInfo, count_changed};

use super::{BATCH_BYTES, BATCHES_AT_ONCE, batches};
use crate::{FOREVER, Held, Store};

/// The changed elements of each of `tensors`.
pub(super) async fn count(
    store: &Store,
    [from, to]: [&Held; 2],
    tensors: &[TensorInfo<'_>],
) -> Result<Vec<u64>> {
    let count_batch = async |batch: Vec<(usize, Shard)>| {
        let (places, shards): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let (old, new) = try_join(read(from, &shards), read(to, &shards)).await?;
        let compare = move || {
            let count =
                |(at, shard): (usize, &Shard)| (places[at], count_changed(shard.dtype, &old[at], &new[at]));
            Vec::from_iter(shards.iter().enumerate().map(count))
        };
        Result::<_>::Ok(store.session().environment.blocking(compare).await)
    };
    let all = tensors
        .iter()
        .enumerate()
        .flat_map(|(place, it)| boxes(it, BATCH_BYTES).map(move |shard| (place, shard)));
    let work = Vec::from_iter(batches(all, |(_, shard)| shard.bytes()).into_iter().map(count_batch));
    // A read has its bytes twice: as they came, and in their boxes.
    let (mut done, mut counts) =
        (stream::iter(work).buffer_unordered(BATCHES_AT_ONCE / 2), vec![0; tensors.len()]);
    while let Some(batch) = done.try_next().await? {
        batch.into_iter().for_each(|(place, count)| counts[place] += count);
    }
    Ok(counts)
}

async fn read(held: &Held, shards: &[Shard]) -> Result<Vec<Vec<u8>>> {
    let mut arrays = Vec::from_iter(shards.iter().map(|shard| vec![0; shard.bytes() as usize]));
    held.read(shards, &mut Destinations::contiguous(arrays.iter_mut().map(Vec::as_mut_slice)), FOREVER)
        .await?;
    Ok(arrays)
}

/// Cuts a tensor into boxes of at most `max_bytes`, each of which is contiguous in it.
fn boxes<'a>(tensor: &TensorInfo<'a>, max_bytes: u64) -> impl Iterator<Item = Shard> + use<'a> {
    let TensorInfo { name, dtype, shape, .. } = *tensor;
    let (mut size, mut room) = (shape.to_vec(), max_bytes / dtype.size() as u64);
    for len in size.iter_mut().rev() {
        *len = (*len).min(room).max(1);
        room /= *len;
    }
    let grid = Vec::from_iter(shape.iter().zip(&size).map(|(whole, len)| whole.div_ceil(*len)));
    (0..grid.iter().product()).map(move |mut number: u64| {
        let (mut offset, mut own) = (size.clone(), size.clone());
        for axis in (0..shape.len()).rev() {
            offset[axis] = number % grid[axis] * size[axis];
            own[axis] = size[axis].min(shape[axis] - offset[axis]);
            number /= grid[axis];
        }
        Shard::part(name, dtype, shape, &offset, &own)
    })
}

#[cfg(test)]
mod tests {
    use reshard_plan::{DType, Declaration, Layout};

    use super::*;

    #[test]
    fn boxes_are_small_and_cover_their_tensor_once() {
        for shape in [&[][..], &[1000], &[7, 100], &[100, 7], &[3, 5, 31], &[2, 1, 50, 3]] {
            let tensor = TensorInfo { name: "w", dtype: DType::F32, shape, alias_of: None };
            let shards = Vec::from_iter(boxes(&tensor, 160));
            assert!(shards.iter().all(|shard| shard.bytes() <= 160), "{shape:?}");
            let covered = Layout::seal(&[Declaration::new(&shards, &[], 1).unwrap()]).unwrap().bytes();
            assert_eq!(shards.iter().map(Shard::bytes).sum::<u64>(), covered, "{shape:?}");
        }
    }
}
