//! A version that was staged whole.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use reshard_base::{Error, Result};
use reshard_plan::{ApplyPlan, Sum, View};
use reshard_stager::{Guard, Spilled, Taken};

use super::{
    buffer::{Buffer, Place},
    hold::Hold,
    plans::Planned,
    state::Contents,
};
use crate::memory::{Pieces, ViewMemory, Window, WriteError};

/// A window takes extents of the buffer until it has this many bytes.
pub(super) const WINDOW_BYTES: u64 = 32 << 20;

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

/// The pieces that the buffer couldn't give, and that haven't been pulled again. It is empty if all went well.
pub(super) type Missing = Vec<usize>;

impl Whole {
    pub fn is_spilled(&self) -> bool {
        matches!(self.buffer.place, Place::Spilled(..))
    }

    /// Those of these pieces that the buffer lacks. It reads them all from a spill file, so that damage is found before any
    /// array is written. For memory, [`Self::has_flips`] does that.
    pub fn missing(&self, pieces: &[usize]) -> Result<Missing> {
        if let Place::Spilled(file) = &self.buffer.place {
            self.places(pieces)?;
            let own = self.hold.bound.own_plan();
            let check = |&piece: &usize| _ = self.gives(piece, |extent| file.check(extent, own));
            self.hold.bound.threads.for_each(pieces.iter(), check);
        }
        let damaged = self.buffer.damaged.lock();
        Ok(pieces.iter().copied().filter(|piece| damaged.get(piece).is_some_and(Option::is_none)).collect())
    }

    /// Whether `apply` would read damaged memory. If the arrays `will_be_summed`, it prepares for [`Self::copy_and_sum`].
    pub fn has_flips(&self, apply: &ApplyPlan, will_be_summed: bool) -> Result<bool> {
        Ok(!self.flipped(apply, will_be_summed, None)?.is_empty())
    }

    /// Checks the memory that `apply` reads. It notes the pieces that are damaged there, and gives them in order.
    /// It passes over those that were `copied` with the sums that an earlier check has found.
    fn flipped(&self, apply: &ApplyPlan, will_be_summed: bool, copied: Option<&[Sum]>) -> Result<Vec<usize>> {
        let (Some((bytes, guard)), bound) = (self.buffer.in_memory(), &self.hold.bound) else {
            return Ok(Vec::new());
        };
        let taken = match (std::ptr::eq(apply, &*self.planned.apply), will_be_summed) {
            (true, true) => Taken::SummedView(bound.own_plan()),
            (true, false) => Taken::View(bound.own_plan()),
            (false, _) => Taken::Part,
        };
        let piece_of = |parcel: u32| {
            let piece = bound.pieces().extents().binary_search(&self.planned.plan.parcel(parcel).extent);
            piece.map_err(|_| Error::invalid("the part is not all in the reader's view"))
        };
        let mut pages = guard.pages(apply.reach());
        if let Some(copied) = copied {
            let mut checked = vec![Some(Sum::default()); copied.len()];
            for (parcel, _) in &pages {
                let sum = &mut checked[piece_of(*parcel)?];
                *sum = sum.zip(guard.sum_checked(*parcel)).map(|(sum, more)| sum + more);
            }
            pages.retain(|(parcel, _)| !piece_of(*parcel).is_ok_and(|it| checked[it] == Some(copied[it])));
        }
        let read = pages.iter().flat_map(|(_, runs)| runs).map(|run| run.len() * Guard::PAGE_BYTES);
        let threads = bound.threads.for_reading(read.sum());
        let are_sound =
            threads.map(pages.len(), |at| guard.is_sound(bytes, pages[at].0, &pages[at].1, taken));
        let mut flipped = Vec::new();
        for ((parcel, _), _) in pages.iter().zip(are_sound).filter(|(_, is_sound)| !is_sound) {
            let piece = piece_of(*parcel)?;
            self.note_damage(piece, "bits have flipped in this host's memory");
            flipped.push(piece);
        }
        flipped.dedup();
        Ok(flipped)
    }

    /// [`Self::copy`] for all of the view, from memory with no known damage into private arrays. It gives their sums, which
    /// as a rule also show that the memory was sound, so that it isn't read again.
    pub fn copy_and_sum(
        &self,
        pieces: Pieces<'_>,
        memory: &mut dyn ViewMemory,
    ) -> Result<(Vec<Sum>, Missing), WriteError> {
        let apply = &*self.planned.apply;
        self.copy_at_once(&self.hold.bound.view, apply, memory, None)?;
        let sums =
            self.sums_of_columns().map_or_else(|| memory.sum(pieces, None), Ok).map_err(WriteError::torn)?;
        let missing = self.flipped(apply, false, Some(&sums)).map_err(WriteError::torn)?;
        Ok((sums, missing))
    }

    /// The pieces' sums, if the check has found them all in columns that were cut apart. Such a piece has a few bytes in
    /// each of many arrays, where it takes several times as long to sum.
    fn sums_of_columns(&self) -> Option<Vec<Sum>> {
        let ((_, guard), bound) = (self.buffer.in_memory()?, &self.hold.bound);
        let sum_of = |(piece, &extent): (usize, &u32)| {
            let found =
                self.planned.plan.parcels_of(extent).filter_map(|parcel| guard.sum_of_columns(parcel));
            let (sum, bytes) = found.fold((Sum::default(), 0), |all, one| (all.0 + one.0, all.1 + one.1));
            (bytes == bound.bytes_of([piece])).then_some(sum)
        };
        bound.pieces().extents().iter().enumerate().map(sum_of).collect()
    }

    /// Fills the memory of `view`, for which `apply` was planned. If `pieces` are given it reads only those, each once, and
    /// takes the damaged ones from what was pulled. If `sums` has a place for each of the reader's pieces, it gets their sums.
    ///
    /// Memory is checked after it was read, so the pieces that are missing may have been written wrongly.
    pub fn copy(
        &self,
        (view, pieces): (&View, Option<&[usize]>),
        apply: &ApplyPlan,
        memory: &mut dyn ViewMemory,
        sums: Option<&mut [Sum]>,
    ) -> Result<Missing, WriteError> {
        let unread = pieces.into_iter().flatten().copied().filter(|piece| self.buffer.is_damaged(*piece));
        let unread = Vec::from_iter(unread);
        let mut missing = match pieces {
            Some(pieces) => self.copy_windows((view, pieces), memory, sums)?,
            None => self.copy_at_once(view, apply, memory, sums)?,
        };
        let flipped = self.flipped(apply, false, None).map_err(WriteError::torn)?;
        missing.extend(flipped.iter().filter(|it| !unread.contains(it)));
        missing.sort_unstable();
        missing.dedup();
        if !missing.is_empty() {
            // The buffer may have its neighbours' bytes too, but only the reader's own can be pulled again.
            let bound = &self.hold.bound;
            ApplyPlan::new(&bound.layout, bound.own_plan(), view).map_err(WriteError::torn)?;
        }
        Ok(missing)
    }

    fn copy_at_once(
        &self,
        view: &View,
        apply: &ApplyPlan,
        memory: &mut dyn ViewMemory,
        sums: Option<&mut [Sum]>,
    ) -> Result<Missing, WriteError> {
        let (bound, mut packed, mut missing) = (&self.hold.bound, Vec::new(), Missing::new());
        let (bytes, _) = self.buffer.in_memory().expect("a spill file is read piece by piece");
        if let Some(sums) = sums {
            missing = self.for_windows((view, &bound.all_pieces()), |window, pieces| {
                self.sum(window, pieces, &mut packed, sums)
            })?;
        }
        memory.copy(&Window::all(&bound.layout, (&self.planned.plan, bytes), (view, apply)))?;
        Ok(missing)
    }

    fn copy_windows(
        &self,
        wanted @ (view, _): (&View, &[usize]),
        memory: &mut dyn ViewMemory,
        mut sums: Option<&mut [Sum]>,
    ) -> Result<Missing, WriteError> {
        memory.fits(view)?;
        let (mut packed, mut has_written) = (Vec::new(), false);
        let copied = self.for_windows(wanted, |window, pieces| {
            sums.as_mut().map_or(Ok(()), |sums| self.sum(window, pieces, &mut packed, sums))?;
            memory.copy(window).inspect(|()| has_written = true)
        });
        copied.map_err(|failed| WriteError { is_torn: failed.is_torn || has_written, ..failed })
    }

    /// [`Self::copy`] for one piece that was pulled in the place of the buffer's.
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

    /// Takes pieces that were pulled in the place of the buffer's.
    pub fn mend(&self, pieces: &[usize], pulled: Vec<Bytes>) -> Result<()> {
        for (&piece, bytes) in pieces.iter().zip(pulled) {
            if bytes.len() as u64 != self.hold.bound.bytes_of([piece]) {
                return Err(Error::unavailable("a store sent a piece of another size"));
            }
            self.buffer.damaged.lock().insert(piece, Some(bytes));
        }
        Ok(())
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
            let (sound, bytes) = if let Place::Spilled(file) = &self.buffer.place {
                buffer.resize((range.end - start) as usize, 0);
                let is_read =
                    |&at: &usize| self.read(file, pieces[at], &mut buffer[within(&range, &places[at])]);
                ((first..first + count).take_while(is_read).count(), &buffer[..])
            } else {
                let (bytes, _) = self.buffer.in_memory().expect("it isn't spilled");
                let sound =
                    pieces[first..first + count].iter().take_while(|it| !self.buffer.is_damaged(**it));
                (sound.count(), &bytes[start as usize..])
            };
            if sound > 0 {
                let range = start..places[first + sound - 1].end;
                visit(
                    &Window { layout, plan, range, bytes, view, apply: None },
                    &pieces[first..first + sound],
                )?;
                first += sound;
                continue;
            }
            let pieces = &pieces[first..=first];
            match &self.buffer.pulled(pieces[0]) {
                Some(bytes) => visit(&self.pulled_window(view, pieces[0], bytes), pieces)?,
                None => missing.push(pieces[0]),
            }
            first += 1;
        }
        Ok(missing)
    }

    /// Reads a piece from the spill file to its places in its extent's part of the buffer, and tells whether that worked.
    fn read(&self, file: &Spilled, piece: usize, buffer: &mut [u8]) -> bool {
        self.gives(piece, |extent| {
            let (bound, failure) = (&self.hold.bound, OnceLock::new());
            let threads = bound.threads.for_reading(bound.bytes_of([piece]) as usize);
            threads.for_each(file.parcels(extent, buffer), |(parcel, bytes)| {
                _ = file.read(parcel, bound.own_plan(), bytes).map_err(|error| failure.set(error));
            });
            failure.into_inner().map_or(Ok(()), Err)
        })
    }

    /// Whether `read` succeeds for a piece's extent. One that has failed isn't read again.
    fn gives(&self, piece: usize, read: impl FnOnce(u32) -> Result<()>) -> bool {
        if self.buffer.is_damaged(piece) {
            return false;
        }
        let Err(error) = read(self.hold.bound.pieces().extents()[piece]) else { return true };
        self.note_damage(piece, &format!("the node's spill file has failed: {error}"));
        false
    }

    fn note_damage(&self, piece: usize, why: &str) {
        self.buffer.damaged.lock().entry(piece).or_default();
        if self.hold.bound.damaged_buffer.lock().replace(self.buffer.id) != Some(self.buffer.id) {
            tracing::warn!("some of what was staged is pulled again, since {why}");
        }
    }
}

/// Where `inner` lies in a buffer that has the bytes of `outer`.
fn within(outer: &Range<u64>, inner: &Range<u64>) -> Range<usize> {
    (inner.start - outer.start) as usize..(inner.end - outer.start) as usize
}
