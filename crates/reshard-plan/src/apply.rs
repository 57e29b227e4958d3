//! The reader's copy: from a staging buffer to its arrays.

use std::sync::Arc;

use reshard_base::{Error, Result};

use crate::{
    Destinations, Layout, Plan, View,
    codec::OrderedMap,
    layout::Slot,
    plan::Segment,
    region::{self, Region, Span},
    selection::Take,
    transfer::{Batch, Bundle, Cut, Direction, Forms, Member, Place, Transfer},
};

/// How a staging buffer's bytes reach one view's arrays.
#[derive(Debug)]
pub struct ApplyPlan {
    forms: Arc<Forms>,
    bundles: Vec<Bundle>,
    staged_bytes: u64,
}

impl ApplyPlan {
    /// Fails if the plan's demand doesn't cover the view.
    pub fn new(layout: &Layout, plan: &Plan, view: &View) -> Result<Self> {
        if plan.layout != layout.hash() || view.layout != layout.hash() {
            return Err(Error::invalid("the plan or the view was made for another layout"));
        }
        let uncovered = |shard: u32, wanted_box: u32| {
            let (name, region) = (view.forms.name(shard), &view.boxes[wanted_box as usize].0);
            Error::invalid(format!("tensor {name:?}: the box {region:?} is not all staged"))
        };
        let staged = staged_tensors(plan);
        let mut alike = OrderedMap::<(u32, u32), Vec<Member>>::default();
        for want in &view.wants {
            let found = staged.binary_search_by_key(&want.slot, |&(slot, ..)| slot);
            let (_, group, position) = staged[found.map_err(|_| uncovered(want.shard, want.wanted_box))?];
            alike.entry((group, want.wanted_box)).or_default().push(Member { position, shard: want.shard });
        }
        let mut segments = plan.segments.clone();
        segments.sort_unstable_by_key(|segment| (segment.take, segment.staged));
        let mut bundles = Vec::with_capacity(alike.len());
        for ((group, wanted_box), mut members) in alike {
            let region = &view.boxes[wanted_box as usize].0;
            if plan.selection.groups[group as usize].boxes.volume_in(region) < region.volume() {
                return Err(uncovered(members[0].shard, wanted_box));
            }
            members.sort_unstable();
            let stored_dtype = layout.class(plan.selection.groups[group as usize].class).dtype;
            let mut batches = Batches { region, members: &members, found: OrderedMap::default() };
            batches.add_group(layout, plan, group, &segments);
            let batches = batches.found.into_iter().map(|(cut, places)| Batch { cut, places }).collect();
            bundles.push(Bundle { stored_dtype, members, batches });
        }
        Ok(Self { forms: view.forms.clone(), bundles, staged_bytes: plan.bytes() })
    }

    /// Checks that [`ApplyPlan::run`] would accept these destinations.
    pub fn check(&self, destinations: &Destinations<'_>) -> Result<()> {
        self.forms.check(&destinations.0)
    }

    /// Fills the destinations from the start of `staged`, casting where asked. On an error it writes nothing.
    pub fn run(&self, staged: &[u8], destinations: &mut Destinations<'_>) -> Result<()> {
        if (staged.len() as u64) < self.staged_bytes {
            let (len, needed) = (staged.len(), self.staged_bytes);
            return Err(Error::invalid(format!("the staging buffer has {len} of {needed} bytes")));
        }
        let mut transfer = Transfer::new(&self.forms, &destinations.0, Direction::Unpack)?;
        for bundle in &self.bundles {
            // SAFETY: each box lies in a shard's region and in a segment, and segments end by `staged_bytes`.
            // Unpacking only reads `staged`, and the destinations are borrowed exclusively.
            unsafe { transfer.run(bundle, staged.as_ptr().cast_mut()) };
        }
        Ok(())
    }
}

/// Each staged tensor with its group and position, sorted.
fn staged_tensors(plan: &Plan) -> Vec<(Slot, u32, u32)> {
    let mut staged = Vec::new();
    for (group, number) in plan.selection.groups.iter().zip(0..) {
        let entry = |(&member, position)| (Slot { class: group.class, member }, number, position);
        staged.extend(group.members.iter().zip(0..).map(entry));
    }
    staged.sort_unstable();
    staged
}

/// Collects the copies that fill one box of several tensors.
struct Batches<'a> {
    region: &'a Region,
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
            let mut first = common.origin_in(&take.region);
            first.insert(0, (self.members[members.start].position - take.positions.start).into());
            let packed = segment.staged + region::dot(&first, &strides) - segment.packed.start;
            let cut = Cut {
                members,
                size: common.size(),
                position_stride: strides[0],
                strides: strides[1..].into(),
            };
            self.found.entry(cut).or_default().push(Place { packed, origin: common.origin_in(self.region) });
        });
    }
}
