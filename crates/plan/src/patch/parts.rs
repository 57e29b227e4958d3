//! Which boxes of which arrays hold a piece's packed bytes.

use std::ops::Range;

use smallvec::SmallVec;

use crate::{
    Plan, View,
    codec::OrderedMap,
    fold::{Fold, Pane},
    kernel::Packing,
    layout::Slot,
    region::{self, Region},
    selection::Take,
    slab::Slab,
    sweep::Sweep,
};

/// One tensor's array.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Holder {
    /// The tensor's position in its group, and its number in its class.
    position: u32,
    pub member: u32,
    pub shard: u32,
}

/// One box of several tensors that follow one another in the packed order.
#[derive(Debug)]
pub(super) struct Part {
    /// The tensors, as a range of [`Holders::all`].
    pub holders: Range<usize>,
    pub element_bytes: u32,
    /// Where the first tensor's box starts in the piece's packed bytes, and the distance to the next tensor's.
    packed: u32,
    pub packed_stride: u32,
    /// Where the box would start in the extent for member zero, and the bytes of one member. Both wrap around.
    extent: u32,
    member_bytes: u32,
    /// Innermost first.
    pub axes: SmallVec<[Axis; 2]>,
}

/// One axis of a [`Part`]'s box. The strides are in bytes, and mean nothing if the count is one.
#[derive(Clone, Copy, Debug)]
pub(super) struct Axis {
    pub count: u32,
    pub packed: u32,
    pub extent: u32,
    /// Where the box starts in the array.
    pub origin: u64,
}

impl Part {
    /// Where one tensor's box starts in the extent.
    #[inline(always)]
    pub fn extent_of(&self, holder: Holder) -> u32 {
        self.extent.wrapping_add(holder.member.wrapping_mul(self.member_bytes))
    }

    /// The first box's array, and where it starts there along each axis, outermost first.
    pub fn corner(&self, holders: &[Holder]) -> (u32, SmallVec<[u64; 2]>) {
        (holders[self.holders.start].shard, self.axes.iter().rev().map(|axis| axis.origin).collect())
    }

    /// Where the boxes from this number on lie in the piece's packed bytes.
    pub fn packing(&self, first: usize) -> Packing {
        let strides = self.axes.iter().map(|axis| axis.packed).collect();
        Packing { first: self.packed_of(first), stride: self.packed_stride, strides }
    }

    /// Where the box with this number starts in the piece's packed bytes.
    #[inline(always)]
    pub fn packed_of(&self, number: usize) -> u32 {
        self.packed + number as u32 * self.packed_stride
    }
}

/// The arrays that hold a plan's tensors.
pub(super) struct Holders {
    pub all: Vec<Holder>,
    /// For each group, the arrays' distinct boxes, and for each box a range of `all` in the order of position.
    groups: Vec<(Sweep, Vec<Alike>)>,
}

type Alike = (Range<usize>, Fold);

impl Holders {
    /// The arrays of a view, unless it casts or its shards aren't one to one with the plan's bytes.
    pub fn of_view(plan: &Plan, view: &View) -> Option<Self> {
        let groups = &plan.selection.groups;
        let staged = plan.staged_tensors();
        let mut by_group = vec![OrderedMap::<u32, Vec<Holder>>::default(); groups.len()];
        let mut wants: Vec<_> = view.wants.iter().collect();
        wants.sort_unstable_by_key(|want| want.slot);
        let mut staged = staged.iter();
        // Tensors that are held in the same boxes are checked once.
        let mut tilings = OrderedMap::<(u32, SmallVec<[u32; 2]>), bool>::default();
        for wants in wants.chunk_by(|a, b| a.slot == b.slot) {
            let Slot { member, .. } = wants[0].slot;
            let &(_, group, position) = staged.next().filter(|(slot, ..)| *slot == wants[0].slot)?;
            let boxes = wants.iter().map(|want| want.wanted_box).collect();
            let is_tiled = tilings.entry((group, boxes)).or_insert_with_key(|(_, boxes)| {
                let boxes = boxes.iter().map(|&number| view.boxes[number as usize].0.clone());
                tile(&Sweep::new(boxes.collect()), &groups[group as usize].boxes)
            });
            if !*is_tiled {
                return None;
            }
            for want in wants {
                let holder = Holder { position, member, shard: want.shard };
                by_group[group as usize].entry(want.wanted_box).or_default().push(holder);
            }
        }
        let mut holders = Self { all: Vec::new(), groups: Vec::new() };
        for boxes in by_group {
            let regions = boxes.keys().map(|&number| view.boxes[number as usize].0.clone()).collect();
            let fold = |number: u32| view.boxes[number as usize].2.clone();
            let ranges =
                boxes.into_iter().map(|(number, alike)| (holders.add(alike), fold(number))).collect();
            holders.groups.push((Sweep::new(regions), ranges));
        }
        staged.next().is_none().then_some(holders)
    }

    /// Holders for the plan's own boxes, whose shards and origins mean nothing.
    pub fn of_plan(plan: &Plan) -> Self {
        let mut holders = Self { all: Vec::new(), groups: Vec::new() };
        for group in &plan.selection.groups {
            let holder = |(&member, position)| Holder { position, member, shard: 0 };
            let range = holders.add(group.members.iter().zip(0..).map(holder));
            holders
                .groups
                .push((group.boxes.clone(), vec![(range, Fold::default()); group.boxes.boxes().len()]));
        }
        holders
    }

    fn add(&mut self, holders: impl IntoIterator<Item = Holder>) -> Range<usize> {
        let start = self.all.len();
        self.all.extend(holders);
        start..self.all.len()
    }

    /// The parts of the bytes at `staged`, which all come from the extent at this offset in its snapshot.
    pub fn parts(&self, plan: &Plan, staged: Range<u64>, extent_offset: u64) -> Box<[Part]> {
        let (mut parts, piece) = (Vec::new(), PieceStart { staged: staged.start, extent_offset });
        plan.slabs(staged).iter().for_each(|slab| self.add_parts(slab, piece, &mut parts));
        parts.into()
    }

    fn add_parts(&self, slab: &Slab<'_>, piece: PieceStart, parts: &mut Vec<Part>) {
        let (boxes, ranges) = &self.groups[slab.take.group as usize];
        for index in boxes.overlapping(&slab.region) {
            let ((range, fold), array) = (&ranges[index], &boxes.boxes()[index]);
            let before = |position| {
                range.start + self.all[range.clone()].partition_point(|holder| holder.position < position)
            };
            let (mut start, end) = (before(slab.positions.start), before(slab.positions.end));
            while start < end {
                let (first, rest) = (self.all[start], &self.all[start..end]);
                let has_gaps = (rest[rest.len() - 1].position - first.position) as usize >= rest.len();
                let follows = |(holder, position): &(&Holder, u32)| holder.position == *position;
                let count = if has_gaps {
                    rest.iter().zip(first.position..).take_while(follows).count()
                } else {
                    rest.len()
                };
                fold.for_panes(array, slab.region.intersect(array).expect("they overlap"), |pane| {
                    parts.push(piece.part(slab, (pane, fold), start..start + count, first.position));
                });
                start += count;
            }
        }
    }
}

/// Where a piece starts in the staging buffer, and where its extent starts in its snapshot.
#[derive(Clone, Copy)]
struct PieceStart {
    staged: u64,
    extent_offset: u64,
}

impl PieceStart {
    /// A pane of a slab, for the tensors from `position` on.
    fn part(
        self,
        slab: &Slab<'_>,
        (pane, fold): (Pane, &Fold),
        holders: Range<usize>,
        position: u32,
    ) -> Part {
        let Take { element_bytes, cell_region, block_offset, first_member, .. } = slab.take;
        let Pane { region: common, origin, size } = pane;
        let (packed_strides, staged) = slab.locate(&common);
        let extent_strides = region::strides(&cell_region.size(), *element_bytes);
        let (packed_stride, member_bytes) = (slab.box_bytes(), cell_region.volume() * element_bytes);
        let packed = staged - self.staged + u64::from(position - slab.positions.start) * packed_stride;
        let in_snapshot = block_offset + region::dot(&common.origin_in(cell_region), &extent_strides);
        let (packed_strides, extent_strides) = (fold.strides(&packed_strides), fold.strides(&extent_strides));
        let axis = |axis: usize| Axis {
            count: size[axis] as u32,
            packed: packed_strides[axis] as u32,
            extent: extent_strides[axis] as u32,
            origin: origin[axis],
        };
        Part {
            holders,
            element_bytes: *element_bytes as u32,
            packed: packed as u32,
            packed_stride: packed_stride as u32,
            extent: in_snapshot.wrapping_sub(self.extent_offset + u64::from(*first_member) * member_bytes)
                as u32,
            member_bytes: member_bytes as u32,
            axes: (0..size.len()).rev().map(axis).collect(),
        }
    }
}

/// Whether `boxes` are disjoint, and together are the same elements as `outline`.
fn tile(boxes: &Sweep, outline: &Sweep) -> bool {
    let volume = |sweep: &Sweep| sweep.boxes().iter().map(Region::volume).fold(0, u64::saturating_add);
    let fits =
        |region| boxes.overlapping(region).nth(1).is_none() && outline.volume_in(region) == region.volume();
    volume(boxes) == volume(outline) && boxes.boxes().iter().all(fits)
}
