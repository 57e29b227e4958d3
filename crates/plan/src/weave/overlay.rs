//! Dividing the boxes that several views take of one extent into strands.

use smallvec::SmallVec;

use crate::{
    Layout, Plan, Stencil,
    codec::OrderedMap,
    gather::Piece,
    region::{self, Dims, Region, Span},
    stencil::WIDTHS,
};

/// The most boxes of one block that are laid over each other, which takes time by their square.
const MAX_BOXES: usize = 1024;
/// Strands and their places may have this many pieces, and so many more for each box that the views take.
const FREE_PIECES: usize = 4096;
const PIECES_PER_BOX: usize = 16;

/// For each view, the numbers of its strands and their places in its packed bytes.
type Places = Vec<Vec<(usize, Stencil)>>;
/// Some boxes, by their positions in their block's list.
type Cover = SmallVec<[u16; 8]>;

/// One box of some members of a block, as one view takes it.
struct Taken<'a> {
    view: usize,
    /// Where the block starts in its rank's snapshot, its first member, and the bytes of one member.
    block_offset: u64,
    first_member: u32,
    member_bytes: u64,
    members: &'a [u32],
    /// Its last axis is the bytes of one element.
    region: Region,
    strides: Dims,
    element_bytes: u64,
    /// Where it starts in the view's packed bytes.
    packed: u64,
}

/// The strands so far, by the views that want them, each with its place in every one of those.
struct Strands {
    by_views: OrderedMap<SmallVec<[usize; 8]>, (Stencil, Vec<Stencil>)>,
    extent_offset: u64,
    pieces_left: usize,
}

/// The strands and their places, unless no element is taken twice or there would be too many pieces.
pub(super) fn divide(layout: &Layout, plans: &[&Plan], extent: u32) -> Option<(Vec<Stencil>, Places)> {
    let mut boxes = Vec::new();
    plans.iter().enumerate().for_each(|(view, plan)| list_boxes(layout, plan, extent, view, &mut boxes));
    boxes.sort_by_key(|taken| taken.block_offset);
    let blocks = || boxes.chunk_by(|a, b| a.block_offset == b.block_offset);
    if blocks().any(|block| block.len() > MAX_BOXES) || !blocks().any(has_overlap) {
        return None;
    }
    let pieces_left = FREE_PIECES + PIECES_PER_BOX * boxes.iter().map(|it| it.members.len()).sum::<usize>();
    let mut strands =
        Strands { by_views: OrderedMap::default(), extent_offset: layout.extent(extent).offset, pieces_left };
    for block in blocks() {
        for (cover, members) in group_members(block) {
            strands.overlay(block, &members, &cover, &mut Region::default())?;
        }
    }
    let (mut stencils, mut places) = (Vec::new(), vec![Vec::new(); plans.len()]);
    for (views, (strand, own_places)) in strands.by_views {
        views
            .into_iter()
            .zip(own_places)
            .for_each(|(view, place)| places[view].push((stencils.len(), place)));
        stencils.push(strand);
    }
    Some((stencils, places))
}

fn list_boxes<'a>(layout: &Layout, plan: &'a Plan, extent: u32, view: usize, boxes: &mut Vec<Taken<'a>>) {
    assert_eq!(plan.layout, layout.hash(), "the plan was made for another layout");
    let mut packed = 0;
    for (take, range) in plan.takes_at(plan.staged_of(extent).expect("it takes bytes of the extent")) {
        let take = &plan.selection.takes[take as usize];
        let (footprint, mut corner) =
            (plan.selection.footprint(take), take.region.origin_in(&take.cell_region));
        let mut packed_size = footprint.size.clone();
        packed_size.insert(0, footprint.members.len() as u64);
        corner.push(0);
        region::split_range(&packed_size, range, |origin, size| {
            let starts = corner.iter().zip(&origin[1..]).map(|(corner, origin)| corner + origin);
            boxes.push(Taken {
                view,
                block_offset: take.block_offset,
                first_member: take.first_member,
                member_bytes: footprint.member_bytes,
                members: &footprint.members[origin[0] as usize..][..size[0] as usize],
                region: starts.zip(&size[1..]).map(|(start, len)| Span { start, end: start + len }).collect(),
                strides: footprint.strides.clone(),
                element_bytes: take.element_bytes,
                packed,
            });
            packed += size.iter().product::<u64>();
        });
    }
}

fn has_overlap(block: &[Taken<'_>]) -> bool {
    let any_pair = |cover: &[u16]| {
        let region = |at: &u16| &block[usize::from(*at)].region;
        (1..cover.len()).any(|at| cover[..at].iter().any(|other| region(other).overlaps(region(&cover[at]))))
    };
    // Slices of the same tensors are told apart without a look at each tensor.
    any_pair(&Vec::from_iter(0..block.len() as u16))
        && group_members(block).keys().any(|cover| any_pair(cover))
}

/// A block's members, by the boxes that are taken of them.
fn group_members(block: &[Taken<'_>]) -> OrderedMap<Cover, Vec<u32>> {
    let pairs =
        block.iter().zip(0..).flat_map(|(taken, at)| taken.members.iter().map(move |member| (*member, at)));
    let (mut pairs, mut groups) = (Vec::from_iter(pairs), OrderedMap::<Cover, Vec<u32>>::default());
    pairs.sort();
    for same in pairs.chunk_by(|a, b| a.0 == b.0) {
        groups.entry(same.iter().map(|(_, at)| *at).collect()).or_default().push(same[0].0);
    }
    groups
}

impl Strands {
    /// Adds the cells that begin with the spans of `cell`, which the boxes of `cover` all have.
    fn overlay(
        &mut self,
        block: &[Taken<'_>],
        members: &[u32],
        cover: &[u16],
        cell: &mut Region,
    ) -> Option<()> {
        let axis = cell.dims();
        if axis == block[0].region.dims() {
            return self.add(&Vec::from_iter(cover.iter().map(|at| &block[usize::from(*at)])), members, cell);
        }
        let span = |at: &u16| block[usize::from(*at)].region.0[axis];
        let mut edges = Vec::from_iter(cover.iter().map(span).flat_map(|span| [span.start, span.end]));
        edges.sort_unstable();
        edges.dedup();
        for &[start, end] in edges.array_windows() {
            let inner: Cover =
                cover.iter().filter(|at| span(at).start <= start && end <= span(at).end).copied().collect();
            if !inner.is_empty() {
                cell.0.push(Span { start, end });
                self.overlay(block, members, &inner, cell)?;
                cell.0.pop();
            }
        }
        Some(())
    }

    fn add(&mut self, cover: &[&Taken<'_>], members: &[u32], cell: &Region) -> Option<()> {
        let new = || (Stencil::default(), vec![Stencil::default(); cover.len()]);
        let (strand, places) =
            self.by_views.entry(cover.iter().map(|it| it.view).collect()).or_insert_with(new);
        let (&Taken { block_offset, first_member, member_bytes, element_bytes, ref strides, .. }, size) =
            (cover[0], cell.size());
        let kind = WIDTHS
            .iter()
            .position(|&width| u64::from(width) <= element_bytes)
            .expect("an element has a byte");
        let mut push = |stencil: &mut Stencil, offsets: Vec<u64>, strides: &[u64]| {
            let pieces = repeat(&offsets, &size, strides);
            self.pieces_left = self.pieces_left.checked_sub(pieces.len())?;
            pieces.into_iter().for_each(|piece| stencil.gathers[kind].push(piece));
            Some(())
        };
        let start =
            block_offset + region::dot(&Dims::from_iter(cell.0.iter().map(|span| span.start)), strides);
        let in_extent =
            |member: &u32| start + u64::from(member - first_member) * member_bytes - self.extent_offset;
        push(strand, members.iter().map(in_extent).collect(), strides)?;
        for (taken, place) in cover.iter().zip(places) {
            let (strides, box_bytes) = (region::strides(&taken.region.size(), 1), taken.region.volume());
            let start = taken.packed + region::dot(&cell.origin_in(&taken.region), &strides);
            let position =
                |member| taken.members.binary_search(member).expect("the box is taken of the member");
            push(
                place,
                members.iter().map(|member| start + position(member) as u64 * box_bytes).collect(),
                &strides,
            )?;
        }
        Some(())
    }
}

/// The pieces that have one box at each of these rising offsets.
fn repeat(mut offsets: &[u64], size: &[u64], strides: &[u64]) -> Vec<Piece> {
    let (mut size, mut strides, mut pieces) = ([&[0], size].concat(), [&[0], strides].concat(), Vec::new());
    while let [first, rest @ ..] = offsets {
        let step = rest.first().map_or(0, |second| second - first);
        let count = 1 + offsets.windows(2).take_while(|pair| pair[1] - pair[0] == step).count();
        (size[0], strides[0]) = (count as u64, step);
        pieces.push(Piece::new(*first, &size, &strides));
        offsets = &offsets[count..];
    }
    pieces
}
