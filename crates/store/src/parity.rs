//! The tail of an extent file, with which a store mends bad blocks of that file alone. `journal/parity.md` says why.
//!
//! The body is cut into blocks, which are dealt out to *columns* in turn. A column has at most 32 blocks, and its
//! parity is their XOR. So any one block of each column can be made from the others, and a checksum for each block
//! tells which are bad.
//!
//! | After the body | Length |
//! |---|---|
//! | Zeros | To the end of the body's last block |
//! | The parity, which goes on round the columns where the body ends | One block for each column |
//! | The blocks' checksums, zeros, and the start of the header again | Whole blocks |
//! | Zeros | The body's length modulo a block, so that the file's length gives the body's |

use std::{io, ops::Range, sync::Arc};

use reshard_base::{Result, checksum};
use reshard_memory::{Buffer, Pool};
use reshard_plan::MAX_EXTENT_BYTES;

use super::{
    disk::FileReader,
    fault::is_damage,
    header::{HEADER_BYTES, HEADER_START_BYTES, Header},
};

/// The largest sector of common disks.
pub(super) const BLOCK_BYTES: usize = 4096;
const BLOCKS_PER_COLUMN: usize = 32;
/// With two columns, a short run of bad bytes is mended even if it lies in two blocks.
const MIN_COLUMNS: usize = 2;
const SUM_BYTES: usize = size_of::<u64>();
/// A delta is at most as long as its extent, and its frame adds less than a block.
pub(super) const MAX_BODY_BYTES: usize = MAX_EXTENT_BYTES + BLOCK_BYTES;

type Block = [u8; BLOCK_BYTES];

/// The bytes of disk that a store takes for a whole extent of this length.
pub fn file_bytes(extent_bytes: usize) -> u64 {
    Shape { body_len: extent_bytes }.file_len().next_multiple_of(BLOCK_BYTES) as u64
}

/// Where the parts of a file with a tail are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Shape {
    pub body_len: usize,
}

impl Shape {
    /// The shape of the files that have this length, if any do.
    pub fn of_file(file_len: usize) -> Option<Self> {
        let lens = (file_len % BLOCK_BYTES..=MAX_BODY_BYTES).step_by(BLOCK_BYTES);
        lens.map(|body_len| Self { body_len }).find(|shape| shape.file_len() == file_len)
    }

    pub fn file_len(self) -> usize {
        self.second_header().end + self.body_len % BLOCK_BYTES
    }

    /// The place of the header's copy in the file.
    pub fn second_header(self) -> Range<usize> {
        let len = (self.blocks() * SUM_BYTES + HEADER_START_BYTES).next_multiple_of(BLOCK_BYTES);
        self.sums_at() + len - HEADER_START_BYTES..self.sums_at() + len
    }

    /// The bytes of the body that fill whole blocks. The rest is written as the start of a [`Tail`].
    pub fn head_len(self) -> usize {
        self.body_len - self.body_len % BLOCK_BYTES
    }

    /// The length of a [`Tail`].
    pub fn tail_len(self) -> usize {
        self.file_len() - HEADER_BYTES - self.head_len()
    }

    fn blocks(self) -> usize {
        self.body_len.div_ceil(BLOCK_BYTES)
    }

    fn columns(self) -> usize {
        self.blocks().div_ceil(BLOCKS_PER_COLUMN).max(MIN_COLUMNS).min(self.blocks())
    }

    fn parity_at(self) -> usize {
        HEADER_BYTES + self.blocks() * BLOCK_BYTES
    }

    /// Where the parity of a block's column is. No run of as many blocks as there are columns has two of one column.
    fn parity_of(self, block: usize) -> usize {
        let columns = self.columns();
        self.parity_at() + (block + columns - self.blocks() % columns) % columns * BLOCK_BYTES
    }

    fn sums_at(self) -> usize {
        self.parity_at() + self.columns() * BLOCK_BYTES
    }
}

/// Makes all of a file that follows the body's last whole block.
pub(super) struct Tail {
    shape: Shape,
    bytes: Buffer,
}

impl Tail {
    /// Takes its memory from the pool, in few sizes, so that buffers are reused.
    pub fn new(shape: Shape, header: &Header, pool: &Arc<Pool>) -> Result<Self> {
        let mut tail = Self { shape, bytes: pool.take(shape.tail_len().next_power_of_two())? };
        tail.bytes[..shape.tail_len()].fill(0);
        tail.part(shape.second_header().start, HEADER_START_BYTES).copy_from_slice(header.start());
        Ok(tail)
    }

    /// Takes in the body's bytes from `offset` on, which is the start of a block. Each must be added once.
    pub fn add(&mut self, offset: usize, bytes: &[u8]) {
        let (blocks, rest) = bytes.as_chunks();
        let first = offset / BLOCK_BYTES;
        (first..).zip(blocks).for_each(|(number, block)| self.add_block(number, block));
        if !rest.is_empty() {
            let mut last = [0; BLOCK_BYTES];
            last[..rest.len()].copy_from_slice(rest);
            self.bytes[..BLOCK_BYTES].copy_from_slice(&last);
            self.add_block(first + blocks.len(), &last);
        }
    }

    /// What is written, once all of the body has been added.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.shape.tail_len()]
    }

    fn add_block(&mut self, number: usize, block: &Block) {
        let shape = self.shape;
        self.part(shape.sums_at() + number * SUM_BYTES, SUM_BYTES)
            .copy_from_slice(&checksum(block).to_le_bytes());
        xor(self.part(shape.parity_of(number), BLOCK_BYTES), block);
    }

    /// `at` is a place in the file.
    fn part(&mut self, at: usize, len: usize) -> &mut [u8] {
        &mut self.bytes[at - HEADER_BYTES - self.shape.head_len()..][..len]
    }
}

fn xor(sum: &mut [u8], block: &Block) {
    for (sum, word) in sum.as_chunks_mut().0.iter_mut().zip(block.as_chunks().0) {
        *sum = (u64::from_ne_bytes(*sum) ^ u64::from_ne_bytes(*word)).to_ne_bytes();
    }
}

/// Reads the body of a damaged file from `offset` on, which is the start of a block, and mends what can be mended.
/// In a file without a tail, no block has its checksum.
///
/// Gives the ranges of `bytes` that may still be wrong. It fails only for errors that say nothing about the file.
pub(super) fn salvage(
    file: &dyn FileReader,
    shape: Shape,
    offset: usize,
    bytes: &mut [u8],
) -> io::Result<Vec<Range<usize>>> {
    let mut doubtful = Vec::new();
    for (start, bytes) in (0..).step_by(BLOCK_BYTES).zip(bytes.chunks_mut(BLOCK_BYTES)) {
        let (number, mut block) = ((offset + start) / BLOCK_BYTES, [0; BLOCK_BYTES]);
        read_or_zeros(file, &mut block[..bytes.len()], HEADER_BYTES + number * BLOCK_BYTES)?;
        if !make_right(file, shape, number, &mut block)? {
            doubtful.push(start..start + bytes.len());
        }
        bytes.copy_from_slice(&block[..bytes.len()]);
    }
    Ok(doubtful)
}

/// Tells whether the block has its checksum, as it was read or once it is made from its column.
fn make_right(file: &dyn FileReader, shape: Shape, number: usize, block: &mut Block) -> io::Result<bool> {
    let mut sum = [0; SUM_BYTES];
    read_or_zeros(file, &mut sum, shape.sums_at() + number * SUM_BYTES)?;
    let is_right = |block: &Block| checksum(block).to_le_bytes() == sum;
    if is_right(block) {
        return Ok(true);
    }
    let (column, mut made, mut other) = (number % shape.columns(), [0; BLOCK_BYTES], [0; BLOCK_BYTES]);
    read_or_zeros(file, &mut made, shape.parity_of(number))?;
    for place in (column..shape.blocks()).step_by(shape.columns()).filter(|place| *place != number) {
        read_or_zeros(file, &mut other, HEADER_BYTES + place * BLOCK_BYTES)?;
        xor(&mut made, &other);
    }
    Ok(is_right(&made).then(|| *block = made).is_some())
}

fn read_or_zeros(file: &dyn FileReader, bytes: &mut [u8], offset: usize) -> io::Result<()> {
    file.read_at(bytes, offset).or_else(|error| is_damage(&error).then(|| bytes.fill(0)).ok_or(error))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use reshard_memory::Budget;

    use super::*;

    const LENS: [usize; 6] = [1, 4096, 4097, 32 * 4096, 65 * 4096 - 1, 200 * 4096 + 7];

    fn body(len: usize) -> Vec<u8> {
        (0..len).map(|at| (at * at / 7 % 251) as u8 + 1).collect()
    }

    /// What is read from a file with this body once the ranges are zeroed, and what is doubtful in that.
    fn read_after(body: &[u8], harms: &[Range<usize>]) -> (Vec<u8>, Vec<Range<usize>>) {
        let (shape, header) = (Shape { body_len: body.len() }, Header::of_spare());
        let mut tail = Tail::new(shape, &header, &Pool::new(Budget::new("a test", u64::MAX), false)).unwrap();
        tail.add(0, body);
        let mut bytes = [&header.0, &body[..shape.head_len()], tail.bytes()].concat();
        harms.iter().for_each(|harm| bytes[harm.start..harm.end.min(shape.file_len())].fill(0));
        let (file, mut read) = (tempfile::tempfile().unwrap(), vec![0; body.len()]);
        file.write_all_at(&bytes, 0).unwrap();
        let doubtful = salvage(&file, shape, 0, &mut read).unwrap();
        (read, doubtful)
    }

    #[test]
    fn any_one_block_of_a_file_may_be_lost() {
        for body in LENS.map(body) {
            for start in (0..Shape { body_len: body.len() }.file_len()).step_by(BLOCK_BYTES) {
                let (read, _) = read_after(&body, &[start..start + BLOCK_BYTES, 0..0]);
                assert!(read == body, "byte {start} of the file of {}", body.len());
            }
        }
    }

    #[test]
    fn a_run_of_as_many_blocks_as_there_are_columns_may_be_lost_across_the_bodys_end() {
        for body in [3, 97, 98, 99, 100].map(|blocks| body(blocks * BLOCK_BYTES)) {
            let run = Shape { body_len: body.len() }.columns() * BLOCK_BYTES;
            for start in (HEADER_BYTES + body.len() - run..=HEADER_BYTES + body.len()).step_by(BLOCK_BYTES) {
                let (read, _) = read_after(&body, &[start..start + run, 0..0]);
                assert!(read == body, "byte {start} of the file of {}", body.len());
            }
        }
    }

    #[test]
    fn a_32nd_of_the_body_may_be_lost_and_more_is_reported() {
        let (body, block) = (body(256 * BLOCK_BYTES), |number| HEADER_BYTES + number * BLOCK_BYTES);
        assert_eq!(read_after(&body, &[block(100)..block(108), 0..0]), (body.clone(), vec![]));
        let (_, doubtful) = read_after(&body, &[block(3)..block(4), block(11)..block(13)]);
        assert_eq!(doubtful, [3, 11].map(|number| number * BLOCK_BYTES..(number + 1) * BLOCK_BYTES));
    }

    #[test]
    fn a_files_length_gives_its_bodys() {
        for body_len in LENS.into_iter().chain([8191, 8192, MAX_EXTENT_BYTES - 1, MAX_BODY_BYTES]) {
            let shape = Shape { body_len };
            assert_eq!(Shape::of_file(shape.file_len()), Some(shape));
        }
    }
}
