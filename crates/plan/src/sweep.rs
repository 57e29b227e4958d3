//! An index of boxes that form no grid.

use crate::region::{Region, Span};

/// Boxes of one rank, sorted along the axis that separates them best.
#[derive(Clone, Debug)]
pub(crate) struct Sweep {
    boxes: Vec<Region>,
    axis: usize,
    stops: Vec<Stop>,
}

#[derive(Clone, Copy, Debug)]
struct Stop {
    index: usize,
    start: u64,
    /// The furthest end of this box and those sorted before it.
    reach: u64,
}

fn span_on(region: &Region, axis: usize) -> Span {
    region.0.get(axis).copied().unwrap_or(Span { start: 0, end: 1 })
}

impl Sweep {
    pub fn new(boxes: Vec<Region>) -> Self {
        let axes = if boxes.len() > 1 { boxes[0].dims() } else { 0 };
        let axis = (0..axes).min_by_key(|&axis| crowding(&boxes, axis)).unwrap_or(0);
        let stop = |(index, region)| {
            let span = span_on(region, axis);
            Stop { index, start: span.start, reach: span.end }
        };
        let mut stops: Vec<_> = boxes.iter().enumerate().map(stop).collect();
        stops.sort_by_key(|stop| stop.start);
        for at in 1..stops.len() {
            stops[at].reach = stops[at].reach.max(stops[at - 1].reach);
        }
        Self { boxes, axis, stops }
    }

    /// The boxes, in the order given.
    pub fn boxes(&self) -> &[Region] {
        &self.boxes
    }

    /// The indices of the boxes that overlap `region`.
    pub fn overlapping(&self, region: &Region) -> impl Iterator<Item = usize> {
        let span = span_on(region, self.axis);
        let first = self.stops.partition_point(|stop| stop.reach <= span.start);
        let near = self.stops[first..].iter().take_while(move |stop| stop.start < span.end);
        near.map(|stop| stop.index).filter(|&index| self.boxes[index].overlaps(region))
    }

    /// How many elements of `region` lie in the boxes, which must be disjoint.
    pub fn volume_in(&self, region: &Region) -> u64 {
        let common = self.overlapping(region).filter_map(|index| self.boxes[index].intersect(region));
        common.fold(0, |volume, common| volume.saturating_add(common.volume()))
    }
}

/// How many boxes a cut across `axis` meets on average.
fn crowding(boxes: &[Region], axis: usize) -> u128 {
    let spans = || boxes.iter().map(|region| span_on(region, axis));
    let low = spans().map(|span| span.start).min().unwrap_or(0);
    let high = spans().map(|span| span.end).max().unwrap_or(0);
    spans().map(|span| u128::from(span.len())).sum::<u128>() / u128::from((high - low).max(1))
}
