//! Measures deltas and lists of changes, beside their rooflines and their rivals.
//!
//! Usage: `changes files OLD NEW`, with two files of bf16, or `changes steps|rows|random DTYPE SHARE`. Any further
//! arguments name the parts to run, of `rooflines`, `writer`, `deltas`, `zstd`, `lists` and `arrays`.
//! Times are one thread's processor time, the best of several, on states that are far larger than any cache.

mod arrays;
mod inputs;
mod rivals;

use std::{hint::black_box, ops::Range};

use inputs::Input;
use memmap2::MmapMut;
use reshard_base::checksum;
use reshard_plan::{
    changes::{Changes, ListCodec},
    *,
};
use rivals::{TwoStreams, XorZstd};
use rustix::time::{ClockId, clock_gettime};

const REPEATS: usize = 7;
/// A cut of the scaled workloads, a cut of the real one, and a long list.
const LIST_LENGTHS: [usize; 3] = [80, 2600, 100_000];
/// Lists are made and used in the cache, so this many changes are measured at a time.
const CACHED_CHANGES: usize = 20_000;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let arguments: Vec<_> = arguments.iter().map(String::as_str).collect();
    let (input, parts) = match arguments[..] {
        ["files", old, new, ref parts @ ..] => (Input::read(old, new)?, parts),
        [kind @ ("steps" | "rows" | "random"), dtype, share, ref parts @ ..] => {
            (Input::synthetic(kind, dtype.parse()?, share.parse()?), parts)
        }
        _ => return Err("usage: changes files OLD NEW | changes steps|rows|random DTYPE SHARE".into()),
    };
    let (race, runs) = (Race::new(&input)?, |part| parts.is_empty() || parts.contains(&part));
    let passes = [
        ("rooflines", (|race| race.rooflines()) as fn(&Race<'_>)),
        ("writer", |race| race.writer()),
        ("deltas", |race| race.deltas()),
        ("zstd", |race| race.xor_with_zstd()),
    ];
    passes.into_iter().filter(|(part, _)| runs(part)).for_each(|(_, pass)| pass(&race));
    if runs("lists") {
        LIST_LENGTHS.into_iter().for_each(|len| lists(&input, len));
    }
    if runs("arrays") && input.dtype == DType::BF16 {
        arrays::measure(&input)?;
    }
    Ok(())
}

fn seconds(work: impl FnOnce()) -> f64 {
    let now = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
    };
    let start = now();
    work();
    now() - start
}

/// Memory like a writer's snapshot.
fn huge_pages(len: usize) -> MmapMut {
    let memory = MmapMut::map_anon(len).unwrap();
    #[cfg(target_os = "linux")]
    memory.advise(memmap2::Advice::HugePage).unwrap();
    memory
}

struct Race<'a> {
    input: &'a Input,
    changes: usize,
    layout: Layout,
    plan: SnapshotPlan,
    extents: Vec<Range<usize>>,
}

impl<'a> Race<'a> {
    fn new(input: &'a Input) -> reshard_base::Result<Self> {
        let (width, len) = (input.dtype.size(), input.old.len());
        let changes = input.changes().count();
        println!(
            "{len} bytes of {}, {:.3}% changed",
            input.dtype,
            100.0 * (changes * width) as f64 / len as f64
        );
        let shape = [(len / width) as u64];
        let shards = [Shard::part("weights", input.dtype, &shape, &[0], &shape)];
        let layout = Layout::seal(&[Declaration::new(&shards, &[], 1)?])?;
        let extents = layout.extents_of(0).map(|index| layout.extent(index));
        let extents = extents.map(|it| it.offset as usize..(it.offset + it.len) as usize).collect();
        Ok(Self { input, changes, plan: SnapshotPlan::new(&layout, 0, &shards)?, layout, extents })
    }

    /// Times `work` on each extent's index, old bytes and new bytes, and says whether it made them equal.
    fn time(&self, name: &str, mut work: impl FnMut(usize, &mut [u8], &[u8])) -> bool {
        let mut snapshot = huge_pages(self.input.old.len());
        let mut best = vec![f64::INFINITY; self.extents.len()];
        for _ in 0..REPEATS {
            snapshot.copy_from_slice(&self.input.old);
            for (index, extent) in self.extents.iter().enumerate() {
                let (old, new) = (&mut snapshot[extent.clone()], &self.input.new[extent.clone()]);
                best[index] = best[index].min(seconds(|| work(index, old, new)));
            }
        }
        println!("{name:<36} {:.3} s/GB", best.iter().sum::<f64>() * 1e9 / snapshot.len() as f64);
        snapshot[..] == self.input.new
    }

    fn print_size(&self, name: &str, bytes: usize) {
        println!("{name:<36} {:.3} bytes a change, {bytes} in all", bytes as f64 / self.changes as f64);
    }

    fn rooflines(&self) {
        self.time("read both states", |_, old, new| {
            black_box(old.iter().zip(new).fold(0, |all, (old, new)| all | (old ^ new)));
        });
        self.time("read both states, and write one", |_, old, new| {
            old.iter_mut().zip(new).for_each(|(old, new)| *old ^= new);
        });
        self.time("copy, then checksum", |_, old, new| {
            copy_past_cache(new, old);
            black_box(old.chunks(CHUNK_BYTES).map(checksum).collect::<Vec<_>>());
        });
    }

    fn writer(&self) {
        let sources = Sources::contiguous([&self.input.new[..]]);
        let passes = |index: u32| {
            let bytes = &self.input.new[self.extents[index as usize].clone()];
            let old = &self.input.old[self.extents[index as usize].clone()];
            self.plan.screen(&self.layout, index, true).check(0, Some(old), bytes).is_ok()
        };
        let is_finite = self.layout.extents_of(0).all(passes);
        for (name, compare) in [
            ("update, copying", Update::COPY),
            ("update, copying and screening", Update { screens: true, ..Update::COPY }),
            ("update, comparing", Update::DELTA),
            ("update, comparing and screening", Update { screens: true, ..Update::DELTA }),
        ] {
            if compare.screens && !is_finite {
                println!("{name:<36} is left out, since the input has diverged");
                continue;
            }
            assert!(self.time(name, |index, old, _| {
                black_box(self.plan.update(&self.layout, index as u32, &sources, old, compare).unwrap());
            }));
        }
    }

    fn xor_with_zstd(&self) {
        let (mut codec, mut frames) = (XorZstd::new(), vec![Vec::new(); self.extents.len()]);
        self.time("XOR with zstd: encode", |index, old, new| {
            let pieces = old.chunks(XorZstd::PIECE_BYTES).zip(new.chunks(XorZstd::PIECE_BYTES));
            frames[index] = pieces.map(|(old, new)| codec.encode(old, new)).collect();
        });
        assert!(self.time("XOR with zstd: patch", |index, old, _| {
            let pieces = old.chunks_mut(XorZstd::PIECE_BYTES);
            pieces.zip(&frames[index]).for_each(|(piece, frame)| codec.patch(frame, piece));
        }));
        self.print_size("XOR with zstd", frames.iter().flatten().map(Vec::len).sum());
    }

    fn deltas(&self) {
        let mut deltas = vec![None; self.extents.len()];
        self.time("delta: encode", |index, old, new| {
            deltas[index] = changes::encode(&self.layout.lanes(index as u32), old, new);
        });
        let Some(deltas) = deltas.into_iter().collect::<Option<Vec<_>>>() else {
            return println!("some extents have no delta");
        };
        let parse = |index: usize| Delta::parse(&deltas[index]).unwrap();
        assert!(self.time("delta: patch", |index, old, _| parse(index).patch(0, old).unwrap()));
        let mut decoded = Changes::default();
        self.time("delta: decode", |index, _, _| parse(index).decode(&mut decoded).unwrap());
        self.time("delta: value", |index, _, _| _ = black_box(parse(index).value().unwrap()));
        self.print_size("delta", deltas.iter().map(Vec::len).sum());
    }
}

/// The input's changes, as lists of `len`.
fn cut_lists(input: &Input, len: usize) -> Vec<Changes> {
    let (mut lists, mut list, mut start) = (Vec::new(), Changes::default(), 0);
    for (lane, step) in input.changes() {
        if lane - start >= MAX_EXTENT_BYTES {
            lists.push(std::mem::take(&mut list));
            start = lane;
        }
        list.push((lane - start) as u32, step);
        if list.len() == len {
            lists.push(std::mem::take(&mut list));
            start = lane + 1;
        }
    }
    lists
}

fn lists(input: &Input, len: usize) {
    let lists = cut_lists(input, len);
    let (mut ours, mut zstd) = (ListCodec::default(), TwoStreams::new());
    let (mut bytes, mut frames, mut decoded) = (Vec::new(), Vec::new(), Changes::default());
    let batches = lists.chunks(CACHED_CHANGES.div_ceil(len));
    // For each batch and each code: the bytes, and the seconds to encode and to decode.
    let mut best = vec![[[f64::INFINITY; 3]; 2]; batches.len()];
    // All other batches come between two timings of one, so that its branches aren't learnt.
    for (index, batch) in (0..REPEATS).flat_map(|_| batches.clone().enumerate()) {
        // A copy brings the batch into the cache.
        let batch = batch.to_vec();
        bytes.clear();
        let encode = seconds(|| batch.iter().for_each(|it| ours.encode(&it.indices, &it.steps, &mut bytes)));
        let unread = &mut &bytes[..];
        let decode =
            seconds(|| batch.iter().for_each(|_| ours.decode(unread, u32::MAX, &mut decoded).unwrap()));
        assert_eq!(batch.last(), Some(&decoded));
        lower(&mut best[index][0], [bytes.len() as f64, encode, decode]);

        frames.clear();
        let encode = seconds(|| frames.extend(batch.iter().map(|list| zstd.encode(list))));
        let decode = seconds(|| frames.iter().for_each(|frames| zstd.decode(frames, &mut decoded)));
        assert_eq!(batch.last(), Some(&decoded));
        lower(
            &mut best[index][1],
            [frames.iter().flatten().map(Vec::len).sum::<usize>() as f64, encode, decode],
        );
    }
    let changes = lists.iter().map(Changes::len).sum::<usize>() as f64;
    for (code, name) in ["ours", "two zstd streams"].into_iter().enumerate() {
        let [bytes, encode, decode] =
            [0, 1, 2].map(|at| best.iter().map(|it| it[code][at]).sum::<f64>() / changes);
        let name = format!("lists of {len}, {name}");
        println!(
            "{name:<36} {bytes:.3} bytes, {:.2} ns to encode, {:.2} to decode",
            encode * 1e9,
            decode * 1e9
        );
    }
}

fn lower(best: &mut [f64; 3], measured: [f64; 3]) {
    best.iter_mut().zip(measured).for_each(|(best, measured)| *best = best.min(measured));
}
