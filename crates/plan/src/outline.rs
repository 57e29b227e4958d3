//! The one way to write a union of boxes.

use crate::region::{Region, Span};

/// The most boxes in one tensor's outline.
const MAX_BOXES: usize = 1 << 18;
/// The most boxes visited to find it. Crossing boxes can make the work grow with the power of their rank.
const MAX_STEPS: usize = 1 << 24;

/// A reader of rows with at most this many elements loads mostly its neighbours' bytes from memory.
const MAX_NARROW_ELEMENTS: u64 = 64;
/// The most boxes of one tensor that are kept apart.
const MAX_NARROW_BOXES: usize = 64;

/// [`outline`], except that narrow columns stay apart, so that each reader's bytes are staged together.
/// It leaves an outline, and its own result, as they are. See `journal/where-the-cut-happens.md`.
pub(crate) fn outline_or_columns(mut boxes: Vec<Region>) -> Vec<Region> {
    if boxes.len() > MAX_NARROW_BOXES || !are_narrow_columns(&boxes) {
        return outline(boxes);
    }
    boxes.sort_by_cached_key(|region| region.0.iter().map(|span| span.start).collect::<Vec<_>>());
    boxes.dedup();
    boxes
}

fn are_narrow_columns(boxes: &[Region]) -> bool {
    let is_narrow = |region: &Region| match region.0[..] {
        [_, .., row] => region.dims() == boxes[0].dims() && row.end - row.start <= MAX_NARROW_ELEMENTS,
        _ => false,
    };
    boxes.iter().all(is_narrow)
        && boxes.iter().any(|region| region.0.last() != boxes[0].0.last())
        && boxes.iter().all(|a| boxes.iter().all(|b| a == b || a.intersect(b).is_none()))
}

/// Disjoint sorted boxes with the same elements as `boxes`, which are not empty. Equal sets of elements
/// give equal lists. A union too intricate for the limits grows to its bounding box.
pub(crate) fn outline(mut boxes: Vec<Region>) -> Vec<Region> {
    if boxes.len() == 1 {
        return boxes;
    }
    boxes.sort_by_key(Region::dims);
    let of_rank = |boxes: &[Region]| {
        slabs(boxes.iter().collect(), 0, &mut MAX_STEPS.clone()).unwrap_or_else(|| vec![bounds(boxes)])
    };
    boxes.chunk_by(|a, b| a.dims() == b.dims()).flat_map(of_rank).collect()
}

/// Cuts the union across `axis` wherever its cross-section changes. The result has the axes from `axis` on.
fn slabs(mut boxes: Vec<&Region>, axis: usize, steps_left: &mut usize) -> Option<Vec<Region>> {
    *steps_left = steps_left.checked_sub(boxes.len())?;
    if axis == boxes[0].dims() {
        return Some(vec![Region::default()]);
    }
    let mut cuts: Vec<_> =
        boxes.iter().flat_map(|region| [region.0[axis].start, region.0[axis].end]).collect();
    cuts.sort_unstable();
    cuts.dedup();
    boxes.sort_by_key(|region| region.0[axis].start);
    let mut waiting = boxes.into_iter().peekable();
    let (mut open, mut found, mut count) = (Vec::<&Region>::new(), Vec::<(Span, Vec<Region>)>::new(), 0);
    for pair in cuts.windows(2) {
        let span = Span { start: pair[0], end: pair[1] };
        open.retain(|region| region.0[axis].end > span.start);
        open.extend(std::iter::from_fn(|| waiting.next_if(|region| region.0[axis].start == span.start)));
        if open.is_empty() {
            continue;
        }
        let section = slabs(open.clone(), axis + 1, steps_left)?;
        match found.last_mut() {
            Some((last, same)) if last.end == span.start && *same == section => last.end = span.end,
            _ => {
                count = Some(count + section.len()).filter(|&count| count <= MAX_BOXES)?;
                found.push((span, section));
            }
        }
    }
    let extrude = |(span, section): (Span, Vec<Region>)| {
        section.into_iter().map(move |rest| std::iter::once(span).chain(rest.0).collect())
    };
    Some(found.into_iter().flat_map(extrude).collect())
}

fn bounds(boxes: &[Region]) -> Region {
    let widen = |(a, b): (&Span, &Span)| Span { start: a.start.min(b.start), end: a.end.max(b.end) };
    boxes.iter().fold(boxes[0].clone(), |all, region| all.0.iter().zip(&region.0).map(widen).collect())
}
