//! Reading damaged files of whole extents, as far as they can be mended.

use std::{io, ops::Range};

use reshard_base::{Result, checksum};
use reshard_plan::{CHUNK_BYTES, MAX_EXTENT_BYTES};
use reshard_wire::{
    Seal,
    chain::Link,
    salvage::{Outline, Scraps},
};

use super::{ExtentFile, chunk_len, reading::check_chunks};
use crate::{
    coded::{Coded, MARK_BYTES, STRIDE_STEP_BYTES, max_slot_len},
    disk::FileReader,
    fault::{Fault, is_damage},
    header::{DeltaFrame, HEADER_BYTES},
    parity::{Shape, salvage},
};

/// How a file holds an extent: coded, or else plain.
pub(crate) type Form = Option<Coded>;

/// The shape of an extent's file. One that can't be named may have a tail all the same. If it has none, no block has its
/// checksum, and nothing is changed.
fn shape_of(seal: &Seal, form: Form) -> Shape {
    Shape { body_len: form.map_or(seal.len as usize, Coded::body_len) }
}

impl ExtentFile {
    /// What its header says.
    pub fn form(&self) -> Form {
        self.slot().coded
    }

    /// The forms in which a file without a header may hold this extent, the likeliest first. `marked` is [`Self::mark`].
    pub fn forms_for(&self, seal: &Seal, marked: Form) -> impl Iterator<Item = Form> + use<> {
        let has_its_length =
            |coded: &Coded| shape_of(seal, Some(*coded)).file_len() == self.slot().file_len();
        let coded = marked
            .filter(|coded| coded.len == seal.len)
            .or_else(|| Coded::all(seal.len).find(has_its_length));
        coded.map(Some).into_iter().chain([None])
    }

    /// [`Self::read`] for a file that is damaged, which mends its bad blocks from its parity.
    pub fn read_mending(
        &self,
        seal: &Seal,
        form: Form,
        first_chunk: usize,
        bytes: &mut [u8],
    ) -> Result<(), Fault> {
        let shape = shape_of(seal, form);
        self.read_chunks(form, first_chunk, bytes, |file, bytes, offset| {
            salvage(file, shape, offset, bytes).map(drop)
        })?;
        check_chunks(seal, first_chunk, bytes).map_err(|error| self.fault(error))
    }

    /// Reads all that is left of a damaged delta, and mends its bad blocks from the file's parity.
    pub fn read_scraps(&self, link: &Link) -> Result<Scraps, Fault> {
        let frame = DeltaFrame::of(link);
        self.scraps(Shape { body_len: frame.len() }, 0..frame.len(), frame.delta())
    }

    /// [`Self::read_scraps`] for one chunk of a whole extent, as it is stored. Zeros make it as long in either form.
    pub fn read_chunk_scraps(&self, seal: &Seal, form: Form, chunk: usize) -> Result<Scraps, Fault> {
        let (start, len) = (chunk * CHUNK_BYTES, chunk_len(seal, chunk));
        let span = form.map_or(start..start + len, |coded| coded.slot(chunk));
        let mut scraps =
            self.scraps(shape_of(seal, form), span.clone(), 0..span.len().min(max_slot_len(len)))?;
        scraps.bytes.resize(max_slot_len(len), 0);
        Ok(scraps)
    }

    /// Reads a `span` of a body, and gives the `wanted` part of that.
    fn scraps(&self, shape: Shape, span: Range<usize>, wanted: Range<usize>) -> Result<Scraps, Fault> {
        let mut bytes = vec![0; span.len()];
        let doubtful = self.with_reader(|file| salvage(file, shape, span.start, &mut bytes))?;
        let in_wanted = |at: usize| (at.clamp(wanted.start, wanted.end) - wanted.start) as u32;
        let doubtful = doubtful.into_iter().map(|Range { start, end }| in_wanted(start)..in_wanted(end));
        Ok(Scraps { doubtful: doubtful.collect(), bytes: bytes[wanted].to_vec() })
    }

    /// What the first mark says that is found where a slot may begin or end.
    pub fn mark(&self) -> Result<Form> {
        let find = |file: &dyn FileReader| {
            let edges = (HEADER_BYTES..=HEADER_BYTES + self.slot().len).step_by(STRIDE_STEP_BYTES);
            for at in edges.flat_map(|edge| [edge - MARK_BYTES, edge]) {
                let mut mark = [0; MARK_BYTES];
                file.read_at(&mut mark, at).or_else(|error| is_damage(&error).then_some(()).ok_or(error))?;
                if let Some(coded) = Coded::of_mark(&mark) {
                    return io::Result::Ok(Some(coded));
                }
            }
            Ok(None)
        };
        Ok(unless_damaged(self.with_reader(find))?.flatten())
    }

    /// Checksums the chunks as they are, for a file that has no seal to check them against. Nothing says whether such
    /// a file ends with a tail, so it is outlined both ways, and also as it is `marked`.
    pub fn outlines(&self, marked: Form) -> Result<Vec<Outline>> {
        let len = self.slot().len;
        let lens = Shape::of_file(HEADER_BYTES + len).map(|shape| shape.body_len).into_iter().chain([len]);
        let forms = marked.map(|coded| (coded.len as usize, marked)).into_iter();
        let forms = forms.chain(lens.map(|len| (len.min(MAX_EXTENT_BYTES), None)));
        forms.map(|(len, form)| self.outline(len, form)).collect()
    }

    fn outline(&self, len: usize, form: Form) -> Result<Outline> {
        let (mut sums, mut buffer) = (Vec::new(), self.files.chunk_buffer()?);
        for (chunk, start) in (0..len).step_by(CHUNK_BYTES).enumerate() {
            let bytes = &mut buffer[..CHUNK_BYTES.min(len - start)];
            let read = self.read_chunks(form, chunk, bytes, |file, bytes, offset| {
                file.read_at(bytes, HEADER_BYTES + offset)
            });
            sums.push(unless_damaged(read)?.map(|()| checksum(bytes)));
        }
        Ok(Outline { len: len as u32, sums })
    }
}

fn unless_damaged<T>(read: Result<T, Fault>) -> Result<Option<T>> {
    match read {
        Err(Fault::Damaged(_)) => Ok(None),
        read => Ok(Some(read?)),
    }
}
