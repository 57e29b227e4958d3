//! Taking each change once for views that overlap. See `journal/each-change-once.md`.
//!
//! What a host's views take of an extent is divided into *strands*: disjoint stencils, each of which has the elements
//! that exactly the same views want. A source cuts strands as it cuts any stencil. A view's *loom* says where each of its
//! strands lies in its own packed bytes, and the reader puts their changes there as it decodes them.

mod overlay;
mod woven;

pub(crate) use woven::{read, strands};

use crate::{Layout, Plan, Stencil};

/// The most strands of one view, and the most runs in which they lie there. Finer views take their own cuts.
const MAX_STRANDS: usize = 256;
const MAX_RUNS: u64 = 1 << 18;

/// The strands of one extent, and each view's loom.
#[derive(Debug)]
pub struct Weave {
    /// No two share an element.
    pub strands: Vec<Stencil>,
    /// In the order of the plans.
    pub looms: Vec<Loom>,
}

/// How one view's piece is made of strands.
#[derive(Debug, Default)]
pub struct Loom {
    /// Each strand's number, and its place: a stencil that would take it from the view's packed bytes.
    places: Vec<(usize, Stencil)>,
    /// What the view's woven cuts start with.
    header: Vec<u8>,
}

impl Weave {
    /// It gives `None` if no two plans share an element of the extent, or if their boxes cross too finely.
    ///
    /// # Panics
    /// If a plan was made for another layout, or takes nothing of the extent.
    pub fn of(layout: &Layout, plans: &[&Plan], extent: u32) -> Option<Self> {
        let (strands, places) = overlay::divide(layout, plans, extent)?;
        let loom = |places: Vec<(usize, Stencil)>| {
            let runs: u64 = places.iter().map(|(_, place)| place.runs()).sum();
            let header = woven::header(places.iter().map(|(_, place)| place));
            (places.len() <= MAX_STRANDS && runs <= MAX_RUNS).then_some(Loom { places, header })
        };
        Some(Self { strands, looms: places.into_iter().map(loom).collect::<Option<_>>()? })
    }
}

impl Loom {
    /// The numbers of its strands, in the order in which the other methods take them.
    pub fn strands(&self) -> impl Iterator<Item = usize> {
        self.places.iter().map(|(strand, _)| *strand)
    }

    /// The view's cut, from those of its strands.
    pub fn cut(&self, cuts: &[&[u8]]) -> Vec<u8> {
        woven::join(&self.header, cuts)
    }

    /// The view's packed bytes, from those of its strands, unless one has a wrong length.
    pub fn piece(&self, strands: &[&[u8]]) -> Option<Vec<u8>> {
        let lens = self.places.iter().map(|(_, place)| place.bytes() as usize);
        lens.clone().eq(strands.iter().map(|strand| strand.len())).then_some(())?;
        let mut piece = vec![0; lens.sum()];
        for ((_, place), mut strand) in self.places.iter().zip(strands.iter().copied()) {
            for (_, run) in place.each_run() {
                let bytes = strand.split_off(..run.len()).expect("the lengths add up");
                piece[run.start as usize..run.end as usize].copy_from_slice(bytes);
            }
        }
        Some(piece)
    }
}
