//! The reader's copy: from a staging buffer to its arrays.

use std::{
    borrow::Cow,
    ops::Range,
    sync::{Arc, OnceLock},
    thread,
};

use parking_lot::Mutex;
use reshard_base::{Error, Result};

use crate::{
    Destinations, DeviceArrays, Layout, Plan, View,
    codec::OrderedMap,
    flat::{FillBatcher, Sink},
    fold::{Fold, Pane},
    kernel::{Buffer, Forms},
    plan::Segment,
    region::{self, Region, Span},
    selection::Take,
    transfer::{self, Batch, Bundle, Cut, Member, Place},
};

/// A view gets a thread for each this many bytes, which take far longer to copy than a thread takes to start.
const BYTES_PER_THREAD: u64 = 128 << 20;
/// Several readers usually share a host, and a few threads each use up its memory's bandwidth.
const MAX_THREADS: usize = 4;
/// Threads take turns at slices of large batches, so that they end together even if one is slowed.
const SLICES_PER_THREAD: u64 = 4;

/// How a staging buffer's bytes reach one view's arrays.
#[derive(Debug)]
pub struct ApplyPlan {
    forms: Arc<Forms>,
    bundles: Vec<Bundle>,
    staged_bytes: u64,
    /// The size of the view, in its stored dtypes.
    view_bytes: u64,
    reach: OnceLock<Vec<Range<u64>>>,
}

impl ApplyPlan {
    /// Fails if the plan's demand doesn't cover the view.
    pub fn new(layout: &Layout, plan: &Plan, view: &View) -> Result<Self> {
        Self::of_window(layout, plan, view, 0..plan.bytes())
    }

    /// Plans the copies from one `window` of the staging buffer, which must begin and end where parcels do.
    /// [`ApplyPlan::run`] is then given only that window.
    pub fn of_window(layout: &Layout, plan: &Plan, view: &View, window: Range<u64>) -> Result<Self> {
        if plan.layout != layout.hash() || view.layout != layout.hash() {
            return Err(Error::invalid("the plan or the view was made for another layout"));
        }
        let uncovered = |shard: u32, wanted_box: u32| {
            let (name, region) = (view.forms.name(shard), &view.boxes[wanted_box as usize].0);
            Error::invalid(format!("tensor {name:?}: the box {region:?} is not all staged"))
        };
        let staged = plan.staged_tensors();
        let mut alike = OrderedMap::<(u32, u32), Vec<Member>>::default();
        for want in &view.wants {
            let found = staged.binary_search_by_key(&want.slot, |&(slot, ..)| slot);
            let (_, group, position) = staged[found.map_err(|_| uncovered(want.shard, want.wanted_box))?];
            alike.entry((group, want.wanted_box)).or_default().push(Member { position, shard: want.shard });
        }
        let mut segments: Vec<_> =
            plan.segments.iter().filter_map(|segment| segment.within(&window)).collect();
        segments.sort_unstable_by_key(|segment| (segment.take, segment.staged));
        let mut bundles = Vec::with_capacity(alike.len());
        for ((group, wanted_box), mut members) in alike {
            let (region, _, fold) = &view.boxes[wanted_box as usize];
            if plan.selection.groups[group as usize].boxes.volume_in(region) < region.volume() {
                return Err(uncovered(members[0].shard, wanted_box));
            }
            members.sort_unstable();
            let stored_dtype = layout.class(plan.selection.groups[group as usize].class).dtype;
            let mut batches = Batches { region, fold, members: &members, found: OrderedMap::default() };
            batches.add_group(layout, plan, group, &segments);
            let batches = batches.found.into_iter().map(|(cut, places)| Batch { cut, places }).collect();
            bundles.push(Bundle { stored_dtype, members, batches });
        }
        let sizes = transfer::batches(&bundles).map(|(bundle, batch)| batch.bytes(bundle));
        let view_bytes = sizes.fold(0, u64::saturating_add);
        Ok(Self {
            forms: view.forms.clone(),
            bundles,
            staged_bytes: window.end - window.start,
            view_bytes,
            reach: OnceLock::new(),
        })
    }

    /// Whether it copies nothing.
    pub fn is_empty(&self) -> bool {
        self.view_bytes == 0
    }

    /// Ranges of the staging buffer that have every byte which it reads. They are sorted, and apart.
    pub fn reach(&self) -> &[Range<u64>] {
        self.reach.get_or_init(|| {
            let mut spans = Vec::from_iter(
                transfer::batches(&self.bundles).flat_map(|(bundle, batch)| batch.spans(bundle)),
            );
            spans.sort_unstable_by_key(|span| span.start);
            spans.dedup_by(|next, last| {
                let touches = next.start <= last.end;
                last.end = if touches { last.end.max(next.end) } else { last.end };
                touches
            });
            spans.shrink_to_fit();
            spans
        })
    }

    /// Checks that [`ApplyPlan::run`] would accept these destinations.
    pub fn check(&self, destinations: &Destinations<'_>) -> Result<()> {
        self.forms.check(&destinations.0)
    }

    /// Fills the destinations from the start of `staged`, casting where asked. On an error it writes nothing.
    ///
    /// A view of 256 MiB or more is copied by up to four threads, of which the caller's is one.
    pub fn run(&self, staged: &[u8], destinations: &mut Destinations<'_>) -> Result<()> {
        self.run_on(self.threads(), staged, destinations)
    }

    fn threads(&self) -> usize {
        match (self.view_bytes / BYTES_PER_THREAD) as usize {
            ..=1 => 1,
            wanted => thread::available_parallelism().map_or(1, usize::from).min(wanted).min(MAX_THREADS),
        }
    }

    /// [`ApplyPlan::run`] on so many threads, whatever the view's size.
    pub fn run_on(&self, threads: usize, staged: &[u8], destinations: &mut Destinations<'_>) -> Result<()> {
        self.check_both(staged, destinations)?;
        let arrays = destinations.held_mut(&self.forms);
        let slices = Mutex::new(self.slices(threads));
        on_threads(threads, || {
            // No two slices write the same element.
            for (bundle, batch) in std::iter::from_fn(|| slices.lock().next()) {
                bundle.unpack(&batch, staged, arrays);
            }
        });
        Ok(())
    }

    /// Makes the batches that do [`ApplyPlan::run`] for arrays on a device, on as many threads.
    pub fn batch_fills(
        &self,
        staged: &[u8],
        arrays: &DeviceArrays,
        (scratch_bytes, sink): (usize, Sink<'_>),
    ) -> Result<()> {
        self.check_both(staged, &arrays.0)?;
        let threads = self.threads();
        let (slices, outcome) = (Mutex::new(self.slices(threads)), Mutex::new(Ok(())));
        let unless_failed = |step: &mut dyn FnMut() -> Result<()>| {
            let goes_on = outcome.lock().is_ok();
            if goes_on && let Err(error) = step() {
                *outcome.lock() = Err(error);
            }
        };
        on_threads(threads, || {
            let mut batcher = FillBatcher::new(scratch_bytes, sink);
            for (bundle, batch) in std::iter::from_fn(|| slices.lock().next()) {
                bundle.for_boxes(
                    &batch,
                    arrays.0.held(&self.forms),
                    Buffer::of(staged),
                    |to, from, dtype| {
                        unless_failed(&mut || {
                            batcher.add((to, arrays.origin()), from, Some((bundle.stored_dtype, dtype)))
                        });
                    },
                );
            }
            unless_failed(&mut || batcher.send());
        });
        outcome.into_inner()
    }

    fn check_both(&self, staged: &[u8], destinations: &Destinations<'_>) -> Result<()> {
        if (staged.len() as u64) < self.staged_bytes {
            let (len, needed) = (staged.len(), self.staged_bytes);
            return Err(Error::invalid(format!("the staging buffer has {len} of {needed} bytes")));
        }
        self.check(destinations)
    }

    /// All batches, with those that are a large share of the view cut up for several threads.
    fn slices(&self, threads: usize) -> impl Iterator<Item = (&Bundle, Cow<'_, Batch>)> {
        let wanted = if threads > 1 { threads as u64 * SLICES_PER_THREAD } else { 1 };
        let slice_bytes = self.view_bytes.div_ceil(wanted).max(1);
        transfer::batches(&self.bundles).flat_map(move |(bundle, batch)| {
            let count = batch.bytes(bundle).div_ceil(slice_bytes);
            let slice = move |index| match count {
                1 => Some(Cow::Borrowed(batch)),
                _ => batch.slice(bundle, index, count).map(Cow::Owned),
            };
            (0..count).filter_map(slice).map(move |slice| (bundle, slice))
        })
    }
}

/// Runs `work` on so many threads, of which the caller's is one.
fn on_threads(threads: usize, work: impl Fn() + Sync) {
    thread::scope(|scope| {
        // Where a thread can't be started, the others do its share.
        (1..threads).for_each(|_| drop(thread::Builder::new().spawn_scoped(scope, &work)));
        work();
    });
}

/// Collects the copies that fill one box of several tensors.
struct Batches<'a> {
    region: &'a Region,
    fold: &'a Fold,
    members: &'a [Member],
    found: OrderedMap<Cut, Vec<Place>>,
}

impl Batches<'_> {
    /// `segments` are sorted by take.
    fn add_group(&mut self, layout: &Layout, plan: &Plan, number: u32, segments: &[Segment]) {
        let group = &plan.selection.groups[number as usize];
        for wanted_box in group.boxes.overlapping(self.region) {
            let common = group.boxes.boxes()[wanted_box].intersect(self.region).expect("they overlap");
            let cells = layout.class(group.class).tiling.overlapping(&common);
            for take in cells.into_iter().flat_map(|cell| plan.selection.takes_in(number, wanted_box, cell)) {
                let first = segments.partition_point(|segment| (segment.take as usize) < take);
                for segment in segments[first..].iter().take_while(|segment| segment.take as usize == take) {
                    self.add_segment(&plan.selection.takes[take], segment);
                }
            }
        }
    }

    fn add_segment(&mut self, take: &Take, segment: &Segment) {
        let mut packed_size = take.region.size();
        packed_size.insert(0, take.positions.len() as u64);
        let strides = region::strides(&packed_size, take.element_bytes);
        let elements = segment.packed.start / take.element_bytes..segment.packed.end / take.element_bytes;
        region::split_range(&packed_size, elements, |origin, size| {
            let member_at = |index: u64| {
                let position = take.positions.start + index as u32;
                self.members.partition_point(|member| member.position < position)
            };
            let members = member_at(origin[0])..member_at(origin[0] + size[0]);
            let spans = take.region.0.iter().zip(&origin[1..]).zip(&size[1..]);
            let part: Region = spans
                .map(|((span, at), len)| Span { start: span.start + at, end: span.start + at + len })
                .collect();
            let Some(common) = part.intersect(self.region).filter(|_| !members.is_empty()) else { return };
            let position = self.members[members.start].position - take.positions.start;
            self.fold.for_panes(self.region, common, |Pane { region, origin, size }| {
                let mut first = region.origin_in(&take.region);
                first.insert(0, position.into());
                let packed = segment.staged + region::dot(&first, &strides) - segment.packed.start;
                let (position_stride, strides) = (strides[0], self.fold.strides(&strides[1..]));
                let cut = Cut { members: members.clone(), size, position_stride, strides };
                self.found.entry(cut).or_default().push(Place { packed, origin });
            });
        });
    }
}
