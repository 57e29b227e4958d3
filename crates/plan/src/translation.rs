//! Carrying a version's bytes from one layout to another, by their tensors' names.

use std::{ops::Range, sync::Arc};

use reshard_base::Result;

use crate::{
    ApplyPlan, Demand, Destinations, Layout, Plan, Shard, View,
    layout::Slot,
    region::{self, Region, Span},
};

/// How many boxes of a plan are translated together. Each is a [`Shard`] meanwhile.
const BOXES_AT_ONCE: usize = 1 << 16;

/// Matches the tensors of two layouts. A tensor is zero in the new one unless the old one has its name, shape and dtype.
pub struct Translation {
    old: Arc<Layout>,
    new: Arc<Layout>,
    /// For each member of each of the new layout's classes, the index there of a name that matches.
    names: Vec<Vec<Option<usize>>>,
}

/// Some bytes in the new layout's order, as boxes of the old one's tensors.
#[derive(Default)]
pub struct Excerpt {
    shards: Vec<Shard>,
    /// Where each starts among the bytes, in order.
    starts: Vec<usize>,
    lacking: Vec<Range<usize>>,
}

impl Excerpt {
    /// The bytes of the tensors that the old layout lacks.
    pub fn lacking(&self) -> &[Range<usize>] {
        &self.lacking
    }
}

impl Translation {
    /// Matches the tensors.
    pub fn new(old: Arc<Layout>, new: Arc<Layout>) -> Self {
        let mut names = Vec::from_iter(new.classes.iter().map(|class| vec![None; class.members as usize]));
        for (index, (tensor, slot)) in new.tensors().zip(&new.slots).enumerate() {
            if old.tensor(tensor.name).is_some_and(|it| (it.dtype, it.shape) == (tensor.dtype, tensor.shape))
            {
                names[slot.class as usize][slot.member as usize].get_or_insert(index);
            }
        }
        Self { old, new, names }
    }

    /// One extent of the new layout.
    pub fn extent(&self, index: u32) -> Excerpt {
        let extent = self.new.extent(index);
        let (wanted, mut boxes) = (extent.offset..extent.offset + extent.len, Vec::new());
        for (class, number) in self.new.classes.iter().zip(0..) {
            for block in (0..class.owners.len()).filter(|&block| class.owners[block] == extent.rank) {
                let (cell, part) = (block / class.parts as usize, (block % class.parts as usize) as u32);
                let (members, len) = (class.members_of(part), class.cell_bytes(cell));
                let first = wanted.start.saturating_sub(class.offsets[block]) / len;
                let end = wanted.end.saturating_sub(class.offsets[block]).div_ceil(len);
                boxes.extend((first..end.min(members.len() as u64)).map(|position| {
                    let slot = Slot { class: number, member: members.start + position as u32 };
                    (class.offsets[block] + position * len, slot, cell)
                }));
            }
        }
        boxes.sort_unstable();
        let mut excerpt = Excerpt::default();
        for (start, slot, cell) in boxes {
            let class = self.new.class(slot.class);
            let bytes = start.max(wanted.start)..wanted.end.min(start + class.cell_bytes(cell));
            let (width, mut at) = (class.dtype.bytes(), bytes.start - wanted.start);
            for part in
                parts_of(&class.tiling.cell(cell), (bytes.start - start) / width..(bytes.end - start) / width)
            {
                self.add(&mut excerpt, slot, &part, at);
                at += part.volume() * width;
            }
        }
        excerpt
    }

    /// What it takes of the old layout to [fill](Self::fill) an excerpt.
    pub fn plan(&self, excerpt: &Excerpt) -> Result<Plan> {
        Ok(Plan::in_few_parcels(&self.old, &Demand::of(&excerpt.shards)?))
    }

    /// Writes an excerpt's bytes, from the staging buffer of a plan of the old layout that covers it.
    pub fn fill(&self, excerpt: &Excerpt, (plan, staged): (&Plan, &[u8]), mut out: &mut [u8]) -> Result<()> {
        let (len, mut arrays) = (out.len(), Vec::new());
        for (shard, start) in excerpt.shards.iter().zip(&excerpt.starts) {
            let (gap, rest) = out.split_at_mut(start - (len - out.len()));
            let (array, rest) = rest.split_at_mut(shard.bytes() as usize);
            gap.fill(0);
            arrays.push(array);
            out = rest;
        }
        out.fill(0);
        let apply = ApplyPlan::new(&self.old, plan, &View::bind(&self.old, &excerpt.shards)?)?;
        apply.run(staged, &mut Destinations::contiguous(arrays))
    }

    /// Fills `out` with the bytes of a plan of the new layout, `from` a staging buffer of the old one that covers it.
    pub fn repack(&self, from: (&Plan, &[u8]), plan: &Plan, out: &mut [u8]) -> Result<()> {
        let (mut excerpt, mut start) = (Excerpt::default(), 0);
        for (_, staged) in plan.extents() {
            for slab in plan.slabs(staged.clone()) {
                let class = plan.selection.groups[slab.take.group as usize].class;
                for (&member, position) in slab.members.iter().zip(0..) {
                    let at = slab.staged + position * slab.box_bytes() - start;
                    self.add(&mut excerpt, Slot { class, member }, &slab.region, at);
                }
            }
            if excerpt.shards.len() >= BOXES_AT_ONCE || staged.end == plan.bytes() {
                self.fill(
                    &std::mem::take(&mut excerpt),
                    from,
                    &mut out[start as usize..staged.end as usize],
                )?;
                start = staged.end;
            }
        }
        Ok(())
    }

    fn add(&self, excerpt: &mut Excerpt, slot: Slot, region: &Region, start: u64) {
        let class = self.new.class(slot.class);
        let Some(name) = self.names[slot.class as usize][slot.member as usize] else {
            return excerpt
                .lacking
                .push(start as usize..(start + region.volume() * class.dtype.bytes()) as usize);
        };
        let offset = Vec::from_iter(region.0.iter().map(|it| it.start));
        excerpt.shards.push(Shard::part(
            self.new.names.get(name),
            class.dtype,
            &class.shape,
            &offset,
            &region.size(),
        ));
        excerpt.starts.push(start as usize);
    }
}

/// The few boxes that make up a range of a box's elements, in row-major order.
fn parts_of(whole: &Region, elements: Range<u64>) -> Vec<Region> {
    // The extra axis gives a scalar one to be split along.
    let (mut size, mut parts) = (whole.size(), Vec::new());
    size.insert(0, 1);
    region::split_range(&size, elements, |origin, size| {
        let spans = whole.0.iter().zip(&origin[1..]).zip(&size[1..]);
        parts.push(
            spans.map(|((it, at), len)| Span { start: it.start + at, end: it.start + at + len }).collect(),
        );
    });
    parts
}
