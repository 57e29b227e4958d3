//! Fills a version's extents from files, in long reads and in bounded memory.
//!
//! A layout puts tensors of one shape together, so an extent's bytes lie all over the files. A *sweep* reads the files from
//! start to end and deals the bytes out, and an extent leaves once it is full. Extents that would be open together with too
//! many others wait for a later sweep, which reads only what they need.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::{Buf, Bytes};
use futures::{Stream, TryStreamExt, stream};
use parking_lot::Mutex;
use reshard_base::{Error, Result};
use reshard_memory::Memory;
use reshard_objects::{Payload, RANGE_BYTES, read_ahead};

use super::volume::OpenFile;

/// How many extents may be partly filled at one place of a sweep. As many again may be full, and wait to leave.
const MAX_OPEN_EXTENTS: usize = 16;
/// A request of its own costs more than reading this many unwanted bytes.
const MAX_GAP_BYTES: u64 = 512 << 10;

/// Bytes that follow each other both in a file and in an extent. Runs sort by their place in the files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Run {
    pub file: usize,
    pub in_file: u64,
    pub extent: u32,
    pub in_extent: usize,
    pub bytes: usize,
}

/// One request, and the runs in it.
struct Read {
    range: Range<u64>,
    runs: Vec<Run>,
}

/// An extent that is being filled. It has no memory before its first bytes come.
struct Filling {
    memory: Option<Memory>,
    bytes: usize,
    missing: usize,
}

/// Where the bytes of every extent are.
pub struct Sweeper {
    pub files: Vec<OpenFile>,
    /// The runs of each extent, by its index.
    pub extents: Vec<Vec<Run>>,
}

impl Sweeper {
    /// These extents with their indices, in the order that the files suit.
    pub fn read(self: Arc<Self>, wanted: Range<u32>) -> impl Stream<Item = Result<(u32, Memory)>> + Send {
        let extents = &self.extents[wanted.start as usize..wanted.end as usize];
        let filling = |runs: &Vec<Run>| {
            let bytes = runs.iter().map(|run| run.bytes).sum();
            Mutex::new(Filling { memory: None, bytes, missing: bytes })
        };
        let fillings = Arc::new(BTreeMap::from_iter(wanted.zip(extents.iter().map(filling))));
        let reads = sweeps(extents).into_iter().flat_map(reads).map(move |Read { range, runs }| {
            let (file, fillings) = (self.files[runs[0].file].clone(), fillings.clone());
            async move {
                let bytes = file.read(range).await?;
                // It waits for locks and new pages, which must not hold up the threads that serve the connections.
                let dealing = tokio::task::spawn_blocking(move || deal_out(bytes, &runs, &fillings));
                dealing.await.map_err(|error| Error::unavailable(error.to_string()))?
            }
        });
        read_ahead(reads).map_ok(|full| stream::iter(full.into_iter().map(Ok))).try_flatten()
    }
}

/// Copies the bytes of one read to their extents, and gives those that are full now.
fn deal_out(
    bytes: Payload,
    runs: &[Run],
    fillings: &BTreeMap<u32, Mutex<Filling>>,
) -> Result<Vec<(u32, Memory)>> {
    let (mut pieces, mut piece, mut position, mut full) =
        (bytes.into_iter(), Bytes::new(), runs[0].in_file, Vec::new());
    for run in runs {
        let filling = &mut *fillings[&run.extent].lock();
        let mut memory = filling.memory.take().map_or_else(|| Memory::private(filling.bytes), Ok)?;
        let mut rest = &mut memory[run.in_extent..][..run.bytes];
        while !rest.is_empty() {
            if piece.is_empty() {
                piece = pieces.next().expect("a read gives its whole range");
            }
            let skipped = piece.len().min(run.in_file.saturating_sub(position) as usize);
            piece.advance(skipped);
            let copied = piece.len().min(rest.len());
            piece.copy_to_slice(rest.split_off_mut(..copied).expect("it is no longer than the rest"));
            position += (skipped + copied) as u64;
        }
        filling.missing -= run.bytes;
        match filling.missing {
            0 => full.push((run.extent, memory)),
            _ => filling.memory = Some(memory),
        }
    }
    Ok(full)
}

/// The runs of each sweep, in order. An extent joins the first sweep that has room for it where it begins.
fn sweeps(extents: &[Vec<Run>]) -> Vec<Vec<Run>> {
    let mut spans = Vec::from_iter(extents.iter().map(|runs| (runs.iter().min(), runs.iter().max(), runs)));
    spans.sort_unstable();
    // Each sweep has the last runs of its open extents.
    let mut sweeps: Vec<(Vec<Option<&Run>>, Vec<Run>)> = Vec::new();
    for (first, last, runs) in spans {
        let with_room = sweeps.iter_mut().position(|(open, _)| {
            open.retain(|end| *end > first);
            open.len() < MAX_OPEN_EXTENTS
        });
        let (open, all) = match with_room {
            Some(index) => &mut sweeps[index],
            None => sweeps.push_mut(Default::default()),
        };
        open.push(last);
        all.extend(runs);
    }
    sweeps.iter_mut().for_each(|(_, runs)| runs.sort_unstable());
    sweeps.into_iter().map(|(_, runs)| runs).collect()
}

/// Joins the runs of a sweep into requests. None crosses a multiple of their greatest length, which suits caches.
fn reads(runs: Vec<Run>) -> Vec<Read> {
    let mut reads: Vec<Read> = Vec::new();
    for mut rest in runs {
        while rest.bytes > 0 {
            let bytes = rest.bytes.min((RANGE_BYTES - rest.in_file % RANGE_BYTES) as usize);
            let (run, end) = (Run { bytes, ..rest }, rest.in_file + bytes as u64);
            let can_take_it = |last: &&mut Read| {
                (last.runs[0].file, last.range.start / RANGE_BYTES) == (run.file, run.in_file / RANGE_BYTES)
                    && run.in_file <= last.range.end + MAX_GAP_BYTES
            };
            match reads.last_mut().filter(can_take_it) {
                Some(last) => {
                    last.range.end = end;
                    last.runs.push(run);
                }
                None => reads.push(Read { range: run.in_file..end, runs: vec![run] }),
            }
            rest = Run { in_file: end, in_extent: rest.in_extent + bytes, bytes: rest.bytes - bytes, ..rest };
        }
    }
    reads
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Extents of 8 tensors each, which lie in one file in the given order.
    fn extents(order: &[usize], bytes: usize) -> Vec<Vec<Run>> {
        let mut extents = vec![Vec::new(); order.len() / 8];
        for (place, tensor) in order.iter().enumerate() {
            let (in_file, extent, in_extent) = ((place * bytes) as u64, tensor / 8, tensor % 8 * bytes);
            extents[extent].push(Run { file: 0, in_file, extent: extent as u32, in_extent, bytes });
        }
        extents
    }

    #[test]
    fn small_tensors_whose_shapes_take_turns_are_read_once_in_long_requests() {
        let order = Vec::from_iter((0..4096).map(|place| place % 8 * 512 + place / 8));
        let ranges = sweeps(&extents(&order, 16 << 10)).into_iter().flat_map(reads).map(|read| read.range);
        assert!(ranges.eq((0..8).map(|read| read * RANGE_BYTES..(read + 1) * RANGE_BYTES)));
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn tensors_in_any_order_reach_their_extents_with_few_of_those_open() {
        let mut order = Vec::from_iter(0..800);
        fastrand::Rng::with_seed(1).shuffle(&mut order);
        let extents = extents(&order, size_of::<usize>());
        let mut filled = [0; 100];
        for run in sweeps(&extents).concat() {
            filled[run.extent as usize] += 1;
            assert!(filled.iter().filter(|tensors| (1..8).contains(*tensors)).count() <= MAX_OPEN_EXTENTS);
        }
        let files = vec![OpenFile::InMemory(order.iter().flat_map(|tensor| tensor.to_le_bytes()).collect())];
        let read: BTreeMap<u32, Memory> =
            Arc::new(Sweeper { files, extents }).read(0..100).try_collect().await.unwrap();
        assert!(
            read.values().flat_map(|bytes| bytes.iter().copied()).eq((0..800).flat_map(usize::to_le_bytes))
        );
    }
}
