//! The one way to write a union of boxes.

use crate::region::{Region, Span};

/// The most boxes in one tensor's outline.
const MAX_BOXES: usize = 1 << 18;
/// The most boxes visited to find it. Crossing boxes can make the work grow with the power of their rank.
const MAX_STEPS: usize = 1 << 24;

/// Disjoint sorted boxes with the same elements as `boxes`, which are not empty. Equal sets of elements
/// give equal lists. A union too intricate for the limits grows to its bounding box.
pub(crate) fn outline(mut boxes: Vec<Region>) -> Vec<Region> {
    if boxes.len() == 1 {
        return boxes;
    }
    if is_cut_at_source(&boxes) {
        boxes.sort_by_key(|region| region.0.iter().map(|span| span.start).collect::<Vec<_>>());
        boxes.dedup();
        return boxes;
    }
    boxes.sort_by_key(Region::dims);
    let of_rank = |boxes: &[Region]| {
        slabs(boxes.iter().collect(), 0, &mut MAX_STEPS.clone()).unwrap_or_else(|| vec![bounds(boxes)])
    };
    boxes.chunk_by(|a, b| a.dims() == b.dims()).flat_map(of_rank).collect()
}

/// An experiment: a host's views stay apart, so that stores pack parcels in the order of each reader.
fn is_cut_at_source(boxes: &[Region]) -> bool {
    let apart = |a: &Region, b: &Region| a == b || a.dims() == b.dims() && a.intersect(b).is_none();
    std::env::var_os("RESHARD_CUT_AT_SOURCE").is_some()
        && boxes.len() <= 64
        && boxes.iter().all(|a| boxes.iter().all(|b| apart(a, b)))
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
