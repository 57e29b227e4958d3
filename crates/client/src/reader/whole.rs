//! A version that was staged whole.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use parking_lot::Mutex;
use reshard_base::{Error, Result};
use reshard_memory::Mapping;
use reshard_plan::{ApplyPlan, Sum, View};
use reshard_stager::{Loan, Spilled};

use super::{hold::Hold, plans::Planned, state::Contents};
use crate::memory::{ViewMemory, Window, WriteError};

/// A window takes extents of the buffer until it has this many bytes.
pub(super) const WINDOW_BYTES: u64 = 32 << 20;

/// Where the bytes are.
pub(super) enum Buffer {
    Shared(Arc<Mapping>),
    Own(Loan),
    Spilled(Spill),
}

pub(super) struct Spill {
    file: Spilled,
    /// The node's name for it.
    id: u64,
    /// The pieces that the file has failed to give, with their bytes once they have been pulled again.
    damaged: Mutex<BTreeMap<usize, Option<Bytes>>>,
}

impl Buffer {
    pub fn spilled(file: Spilled, id: u64) -> Self {
        Self::Spilled(Spill { file, id, damaged: Mutex::default() })
    }
}

/// A buffer that has all of the view, among other bytes.
pub(super) struct Whole {
    pub contents: Contents,
    pub planned: Arc<Planned>,
    pub buffer: Buffer,
    /// Whether its writers sent all of it, so that no reader could have patched it.
    pub is_dense: bool,
    /// Why it didn't come as patches.
    pub reason: String,
    /// The node lends its buffer for as long as this lasts.
    pub hold: Arc<Hold>,
}

/// The pieces that a spill file couldn't give, and that haven't been pulled again. It is empty if all went well.
pub(super) type Missing = Vec<usize>;

impl Whole {
    pub fn is_spilled(&self) -> bool {
        matches!(self.buffer, Buffer::Spilled(..))
    }

    /// Those of these pieces that a spill file lacks. It reads them all, so that damage is found before any array is written.
    pub fn missing(&self, pieces: &[usize]) -> Result<Missing> {
        let Buffer::Spilled(spill) = &self.buffer else { return Ok(Missing::new()) };
        self.places(pieces)?;
        let own = self.hold.bound.own_plan();
        let check = |&piece: &usize| _ = self.gives(spill, piece, |extent| spill.file.check(extent, own));
        self.hold.bound.threads.for_each(pieces.iter(), check);
        let damaged = spill.damaged.lock();
        Ok(pieces.iter().copied().filter(|piece| damaged.get(piece).is_some_and(Option::is_none)).collect())
    }

    /// Fills the memory of `view`, for which `apply` was planned. From a spill file it reads only `pieces`, and
    /// each once. If `sums` has a place for each of the reader's pieces, it gets their sums.
    pub fn copy(
        &self,
        (view, pieces): (&View, &[usize]),
        apply: &ApplyPlan,
        memory: &mut dyn ViewMemory,
        sums: Option<&mut [Sum]>,
    ) -> Result<Missing, WriteError> {
        let (bound, mut packed) = (&self.hold.bound, Vec::new());
        let Some(bytes) = self.in_memory() else {
            memory.fits(view)?;
            return self.copy_windows((view, pieces), memory, sums);
        };
        if let Some(sums) = sums {
            self.for_windows((view, &bound.all_pieces()), |window, pieces| {
                self.sum(window, pieces, &mut packed, sums)
            })?;
        }
        memory.copy(&Window::all(&bound.layout, (&self.planned.plan, bytes), (view, apply)))?;
        Ok(Missing::new())
    }

    /// [`Self::copy`], one window at a time.
    pub fn copy_windows(
        &self,
        wanted: (&View, &[usize]),
        memory: &mut dyn ViewMemory,
        mut sums: Option<&mut [Sum]>,
    ) -> Result<Missing, WriteError> {
        let (mut packed, mut has_written) = (Vec::new(), false);
        let copied = self.for_windows(wanted, |window, pieces| {
            sums.as_mut().map_or(Ok(()), |sums| self.sum(window, pieces, &mut packed, sums))?;
            memory.copy(window).inspect(|()| has_written = true)
        });
        copied.map_err(|failed| WriteError { is_torn: failed.is_torn || has_written, ..failed })
    }

    /// [`Self::copy`] for one piece that was pulled in the place of the spill file's.
    pub fn copy_pulled(
        &self,
        view: &View,
        (piece, bytes): (usize, &[u8]),
        memory: &mut dyn ViewMemory,
        sums: Option<&mut [Sum]>,
    ) -> Result<(), WriteError> {
        let window = self.pulled_window(view, piece, bytes);
        sums.map_or(Ok(()), |sums| self.sum(&window, &[piece], &mut Vec::new(), sums))?;
        memory.copy(&window)
    }

    fn pulled_window<'a>(&'a self, view: &'a View, piece: usize, bytes: &'a [u8]) -> Window<'a> {
        let (layout, plan) = (&self.hold.bound.layout, self.hold.bound.own_plan());
        Window { layout, plan, range: self.own_range(&[piece]), bytes, view, apply: None }
    }

    /// Sets the sums of a window's pieces. `packed` is scratch memory.
    fn sum(
        &self,
        window: &Window<'_>,
        pieces: &[usize],
        packed: &mut Vec<u8>,
        sums: &mut [Sum],
    ) -> Result<()> {
        let (bound, wanted) = (&self.hold.bound, self.own_range(pieces));
        packed.resize((wanted.end - wanted.start) as usize, 0);
        let (from, to) = ((window.range.clone(), window.bytes), (wanted.clone(), &mut packed[..]));
        if bound.own_plan().repack_window(&bound.layout, window.plan, from, to)? != wanted.end - wanted.start
        {
            return Err(Error::invalid("the view is not all staged"));
        }
        for &piece in pieces {
            sums[piece] =
                bound.pieces().stencil(piece).sum(&packed[within(&wanted, &bound.pieces().staged(piece))]);
        }
        Ok(())
    }

    /// Takes pieces that were pulled in the place of a spill file's.
    pub fn mend(&self, pieces: &[usize], pulled: Vec<Bytes>) -> Result<()> {
        let Buffer::Spilled(spill) = &self.buffer else { unreachable!("only a spill file is damaged") };
        for (&piece, bytes) in pieces.iter().zip(pulled) {
            if bytes.len() as u64 != self.hold.bound.bytes_of([piece]) {
                return Err(Error::unavailable("a store sent a piece of another size"));
            }
            spill.damaged.lock().insert(piece, Some(bytes));
        }
        Ok(())
    }

    fn in_memory(&self) -> Option<&[u8]> {
        match &self.buffer {
            Buffer::Shared(mapping) => Some(mapping),
            Buffer::Own(staging) => Some(staging.buffer()),
            Buffer::Spilled(_) => None,
        }
    }

    /// Where a run of pieces lies in the view's own plan.
    fn own_range(&self, pieces: &[usize]) -> Range<u64> {
        let plan = self.hold.bound.pieces();
        plan.staged(pieces[0]).start..plan.staged(pieces[pieces.len() - 1]).end
    }

    /// Where the buffer has the extent of each piece.
    fn places(&self, pieces: &[usize]) -> Result<Vec<Range<u64>>> {
        let staged: BTreeMap<_, _> = self.planned.plan.extents().collect();
        let place = |&piece: &usize| staged.get(&self.hold.bound.pieces().extents()[piece]).cloned();
        pieces
            .iter()
            .map(place)
            .collect::<Option<_>>()
            .ok_or_else(|| Error::invalid("the view is not all staged"))
    }

    /// Visits sound bytes for all of `pieces` that aren't missing, each window with its pieces. They must be sorted.
    fn for_windows<E: From<Error>>(
        &self,
        (view, pieces): (&View, &[usize]),
        mut visit: impl FnMut(&Window<'_>, &[usize]) -> Result<(), E>,
    ) -> Result<Missing, E> {
        let (bound, plan) = (&self.hold.bound, &*self.planned.plan);
        let layout = &*bound.layout;
        let places = self.places(pieces)?;
        let (mut buffer, mut missing, mut first) = (Vec::new(), Missing::new(), 0);
        while first < pieces.len() {
            let start = places[first].start;
            let count = 1 + places[first + 1..].partition_point(|place| place.end - start <= WINDOW_BYTES);
            let range = start..places[first + count - 1].end;
            let Buffer::Spilled(spill) = &self.buffer else {
                let bytes = &self.in_memory().expect("it isn't spilled")[start as usize..];
                visit(
                    &Window { layout, plan, range, bytes, view, apply: None },
                    &pieces[first..first + count],
                )?;
                first += count;
                continue;
            };
            buffer.resize((range.end - start) as usize, 0);
            let is_read =
                |&at: &usize| self.read(spill, pieces[at], &mut buffer[within(&range, &places[at])]);
            let sound = (first..first + count).take_while(is_read).count();
            if sound > 0 {
                let range = start..places[first + sound - 1].end;
                visit(
                    &Window { layout, plan, range, bytes: &buffer, view, apply: None },
                    &pieces[first..first + sound],
                )?;
                first += sound;
                continue;
            }
            let pieces = &pieces[first..=first];
            let pulled = spill.damaged.lock().get(&pieces[0]).cloned().flatten();
            match &pulled {
                Some(bytes) => visit(&self.pulled_window(view, pieces[0], bytes), pieces)?,
                None => missing.push(pieces[0]),
            }
            first += 1;
        }
        Ok(missing)
    }

    /// Reads a piece from the spill file to its places in its extent's part of the buffer, and tells whether that worked.
    fn read(&self, spill: &Spill, piece: usize, buffer: &mut [u8]) -> bool {
        self.gives(spill, piece, |extent| {
            let (bound, failure) = (&self.hold.bound, OnceLock::new());
            let threads = bound.threads.for_reading(bound.bytes_of([piece]) as usize);
            threads.for_each(spill.file.parcels(extent, buffer), |(parcel, bytes)| {
                _ = spill.file.read(parcel, bound.own_plan(), bytes).map_err(|error| failure.set(error));
            });
            failure.into_inner().map_or(Ok(()), Err)
        })
    }

    /// Whether `read` succeeds for a piece's extent. One that has failed isn't read again.
    fn gives(&self, spill: &Spill, piece: usize, read: impl FnOnce(u32) -> Result<()>) -> bool {
        if spill.damaged.lock().contains_key(&piece) {
            return false;
        }
        let Err(error) = read(self.hold.bound.pieces().extents()[piece]) else { return true };
        spill.damaged.lock().entry(piece).or_default();
        if self.hold.bound.damaged_spill.lock().replace(spill.id) != Some(spill.id) {
            tracing::warn!("the node's spill file has failed, so what it lacks is pulled again: {error}");
        }
        false
    }
}

/// Where `inner` lies in a buffer that has the bytes of `outer`.
fn within(outer: &Range<u64>, inner: &Range<u64>) -> Range<usize> {
    (inner.start - outer.start) as usize..(inner.end - outer.start) as usize
}
