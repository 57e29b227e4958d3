//! What a demand takes from each block of a layout.

use std::ops::Range;

use crate::{
    Demand, Layout,
    codec::OrderedMap,
    layout::Slot,
    outline::outline_or_columns,
    region::{self, Dims, Region},
    sweep::Sweep,
};

/// How many more takes a demand's exact boxes may need than the layout has blocks. A demand that needs
/// more gets whole tensors.
const MAX_EXTRA_TAKES: usize = 1 << 22;

/// A demand, matched with a layout.
pub(crate) struct Selection {
    pub groups: Vec<Group>,
    /// In the order of group, box, cell and part.
    pub takes: Vec<Take>,
}

/// The members of one class that are wanted in the same boxes.
pub(crate) struct Group {
    pub class: u32,
    /// In order. An index into this list is a *position*.
    pub members: Vec<u32>,
    pub boxes: Sweep,
}

/// What one box of a group needs of one block. *Packed*, it is a row-major array of positions × `region`.
pub(crate) struct Take {
    pub group: u32,
    pub wanted_box: u32,
    pub cell: u32,
    pub positions: Range<u32>,
    pub region: Region,
    pub element_bytes: u64,
    pub rank: u32,
    /// Where the block starts in the rank's snapshot, and its first member.
    pub block_offset: u64,
    pub first_member: u32,
    pub cell_region: Region,
}

/// A take's bytes in its owner's snapshot. The last axis is the bytes of one element.
pub(crate) struct Footprint<'a> {
    pub members: &'a [u32],
    pub member_bytes: u64,
    first_member: u32,
    /// The offset of the region's first byte in the block's first member.
    start: u64,
    pub size: Dims,
    pub strides: Dims,
}

impl Selection {
    pub fn new(layout: &Layout, demand: &Demand) -> Self {
        let exact = Self::of_groups(layout, group(layout, demand, false), blocks(layout) + MAX_EXTRA_TAKES);
        let whole = || Self::of_groups(layout, group(layout, demand, true), usize::MAX);
        exact.or_else(whole).expect("whole tensors have no limit")
    }

    /// How many more takes the demand's exact boxes need than the layout has blocks, unless that is over `limit`.
    pub fn extra_takes(layout: &Layout, demand: &Demand, limit: usize) -> Option<usize> {
        let (blocks, mut takes) = (blocks(layout), 0);
        for group in group(layout, demand, false) {
            let class = layout.class(group.class);
            let parts = group.members.chunk_by(|&a, &b| class.part_of(a) == class.part_of(b)).count();
            for wanted in group.boxes.boxes() {
                takes += parts * class.tiling.overlapping(wanted).len();
                if takes > blocks.saturating_add(limit) {
                    return None;
                }
            }
        }
        Some(takes.saturating_sub(blocks))
    }

    fn of_groups(layout: &Layout, groups: Vec<Group>, limit: usize) -> Option<Self> {
        let mut takes = Vec::new();
        for (number, group) in groups.iter().enumerate() {
            let class = layout.class(group.class);
            let mut parts: Vec<(u32, Range<u32>)> = Vec::new();
            for members in group.members.chunk_by(|&a, &b| class.part_of(a) == class.part_of(b)) {
                let start = parts.last().map_or(0, |(_, before)| before.end);
                parts.push((class.part_of(members[0]), start..start + members.len() as u32));
            }
            for (wanted_box, wanted) in group.boxes.boxes().iter().enumerate() {
                for cell in class.tiling.overlapping(wanted) {
                    let cell_region = class.tiling.cell(cell);
                    let region = cell_region.intersect(wanted).expect("the cell overlaps the box");
                    takes.extend(parts.iter().map(|(part, positions)| Take {
                        group: number as u32,
                        wanted_box: wanted_box as u32,
                        cell: cell as u32,
                        positions: positions.clone(),
                        region: region.clone(),
                        element_bytes: class.dtype.bytes(),
                        rank: class.owners[class.block(cell, *part)],
                        block_offset: class.offsets[class.block(cell, *part)],
                        first_member: class.members_of(*part).start,
                        cell_region: cell_region.clone(),
                    }));
                }
                if takes.len() > limit {
                    return None;
                }
            }
        }
        takes.shrink_to_fit();
        Some(Self { groups, takes })
    }

    /// The indices of the takes for one box of a group in one cell.
    pub fn takes_in(&self, group: u32, wanted_box: usize, cell: usize) -> impl Iterator<Item = usize> {
        let key = (group, wanted_box as u32, cell as u32);
        let key_of = |take: &Take| (take.group, take.wanted_box, take.cell);
        let first = self.takes.partition_point(|take| key_of(take) < key);
        (first..self.takes.len()).take_while(move |&index| key_of(&self.takes[index]) == key)
    }

    pub fn footprint(&self, take: &Take) -> Footprint<'_> {
        let members = &self.groups[take.group as usize].members;
        let mut strides = region::strides(&take.cell_region.size(), take.element_bytes);
        let start = take.block_offset + region::dot(&take.region.origin_in(&take.cell_region), &strides);
        let mut size = take.region.size();
        size.push(take.element_bytes);
        strides.push(1);
        Footprint {
            members: &members[take.positions.start as usize..take.positions.end as usize],
            member_bytes: take.cell_region.volume() * take.element_bytes,
            first_member: take.first_member,
            start,
            size,
            strides,
        }
    }
}

impl Footprint<'_> {
    /// The offset of a member's first wanted byte.
    pub fn start_of(&self, member: u32) -> u64 {
        self.start + u64::from(member - self.first_member) * self.member_bytes
    }

    /// The offsets of the first and the last byte.
    pub fn bounds(&self) -> (u64, u64) {
        let last: Dims = self.size.iter().map(|len| len - 1).collect();
        let last_member = self.members[self.members.len() - 1];
        (self.start_of(self.members[0]), self.start_of(last_member) + region::dot(&last, &self.strides))
    }

    /// How many of the bytes lie before `offset`.
    pub fn bytes_before(&self, offset: u64) -> u64 {
        let begun = self.members.partition_point(|&member| self.start_of(member) < offset);
        let Some(position) = begun.checked_sub(1) else { return 0 };
        let mut inner_bytes: u64 = self.size.iter().product();
        let (mut bytes, mut left) =
            (position as u64 * inner_bytes, offset - self.start_of(self.members[position]));
        for (&len, &stride) in self.size.iter().zip(&self.strides) {
            if left / stride >= len {
                return bytes + inner_bytes;
            }
            inner_bytes /= len;
            bytes += left / stride * inner_bytes;
            left %= stride;
        }
        bytes
    }
}

fn blocks(layout: &Layout) -> usize {
    layout.classes.iter().map(|class| class.owners.len()).sum()
}

/// Sorts the wanted tensors into groups, clipping their boxes to their shapes.
pub(crate) fn group(layout: &Layout, demand: &Demand, whole_tensors: bool) -> Vec<Group> {
    let mut find = layout.names.finder();
    let known = demand.entries().filter_map(|(name, number)| Some((layout.slots[find(name)?], number)));
    let mut wanted: Vec<(Slot, u32)> = known.collect();
    wanted.sort_unstable();
    let mut groups = OrderedMap::<(u32, Vec<Region>), Vec<u32>>::default();
    let mut known_groups = OrderedMap::default();
    // A tensor appears more than once when its aliases are wanted too.
    for same in wanted.chunk_by(|a, b| a.0 == b.0) {
        let Slot { class, member } = same[0].0;
        let outlines: Dims = same.iter().map(|&(_, number)| number.into()).collect();
        let index = *known_groups.entry((class, outlines)).or_insert_with(|| {
            let whole = Region::whole(&layout.class(class).shape);
            let boxes = same.iter().flat_map(|&(_, number)| demand.boxes(number));
            let mut boxes: Vec<_> = boxes.filter_map(|region| region.intersect(&whole)).collect();
            if whole_tensors && !boxes.is_empty() {
                boxes = vec![whole];
            }
            let entry = groups.entry((class, outline_or_columns(boxes)));
            let index = entry.index();
            entry.or_default();
            index
        });
        groups[index].push(member);
    }
    let groups = groups.into_iter().filter(|((_, boxes), _)| !boxes.is_empty());
    groups.map(|((class, boxes), members)| Group { class, members, boxes: Sweep::new(boxes) }).collect()
}
