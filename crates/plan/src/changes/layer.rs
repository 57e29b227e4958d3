//! Changes that are too many to list, as a mask and a byte for each.
//!
//! A step is written in signed *digits* from -128 to 127, to the base 256. A *layer* has one digit of every lane's
//! step: it marks the lanes whose digit isn't zero, and has those digits in a row. Nearly all of an optimiser's
//! steps have only the lowest.
//!
//! A layer's code has a block for each 65,536 lanes: a byte with the form of the marks, the marks as a ladder's
//! flags, and a ladder of the digits, in which -1, 1, -2, 2 and so on are 0, 1, 2, 3 and so on.

use std::{hint::select_unpredictable, ops::Range};

use reshard_base::Result;

use super::{
    Changes, ensure,
    ladder::{Content, LadderCodec, MAX_LEN, map, take},
};
use crate::kernel::vectors::{GROUP, Group, Level, Vectors, array, array_mut, with_vectors};

/// A step of a lane of 4 bytes has 33 bits.
pub(crate) const MAX_LAYERS: usize = 5;

/// One digit of the steps of a row of lanes. It is filled in the lanes' order, and keeps its memory.
#[derive(Default)]
pub(crate) struct Layer {
    lanes: usize,
    /// A bit for each lane, and at least a word of zeros.
    marks: Vec<u64>,
    /// The first `count` are in use, and at least a group follows them.
    digits: Vec<u8>,
    count: usize,
    /// For each word of marks, the number of marks before it.
    ranks: Vec<u32>,
}

/// A finished [`Layer`], in which any lane can be looked up.
#[derive(Clone, Copy)]
pub(crate) struct Indexed<'a> {
    marks: &'a [u64],
    digits: &'a [u8],
    ranks: &'a [u32],
}

/// The end of a [`Layer`], with room for what is to be added.
pub(crate) struct Filler<'a> {
    marks: &'a mut [u64],
    digits: &'a mut [u8],
    count: usize,
    /// The next lane, and the marks so far of its word. Reading those back from memory would be slow.
    lane: usize,
    word: u64,
}

/// Changes as the sum of some layers and a list.
#[derive(Default)]
pub(crate) struct Decoded {
    all_layers: [Layer; MAX_LAYERS],
    depth: usize,
    pub list: Changes,
}

impl Decoded {
    pub fn clear(&mut self) {
        self.depth = 0;
        self.list.clear();
    }

    /// The layers that are in use, from the lowest digit on.
    pub fn layers(&self) -> &[Layer] {
        &self.all_layers[..self.depth]
    }

    pub fn layers_mut(&mut self) -> &mut [Layer] {
        &mut self.all_layers[..self.depth]
    }

    /// The first `depth` layers. Those that weren't in use start with `lanes` unmarked lanes.
    pub fn deepen(&mut self, depth: usize, lanes: usize) -> &mut [Layer] {
        for layer in self.all_layers.iter_mut().take(depth).skip(self.depth) {
            layer.reset(lanes);
        }
        self.depth = self.depth.max(depth);
        &mut self.all_layers[..depth]
    }

    /// Drops the highest layers while they are empty.
    pub fn trim(&mut self) {
        self.depth = self.layers().iter().rposition(|layer| layer.count > 0).map_or(0, |last| last + 1);
    }

    /// Makes the layers ready for [`Layer::indexed`].
    pub fn index(&mut self, level: Level) {
        for layer in &mut self.all_layers[..self.depth] {
            layer.ranks.resize(layer.marks.len(), 0);
            let (marks, ranks) = (&layer.marks[..], &mut layer.ranks[..]);
            with_vectors!(level, |_vectors| {
                let mut rank = 0;
                for word in 0..marks.len().min(ranks.len()) {
                    ranks[word] = rank;
                    rank += marks[word].count_ones();
                }
            });
        }
    }
}

impl Layer {
    fn reset(&mut self, lanes: usize) {
        (self.lanes, self.count) = (lanes, 0);
        self.ranks.clear();
        self.marks.clear();
        self.marks.resize(lanes / GROUP + 2, 0);
        self.make_room(0);
    }

    #[inline(always)]
    fn make_room(&mut self, digits: usize) {
        if self.digits.len() < self.count + digits + GROUP {
            self.digits.resize(self.count + digits + GROUP, 0);
        }
    }

    /// The number of marked lanes.
    pub fn count(&self) -> usize {
        self.count
    }

    /// The marks of each group of lanes.
    pub fn marks(&self) -> &[u64] {
        &self.marks[..self.lanes.div_ceil(GROUP)]
    }

    /// The marked lanes' digits from this one on. At least a group follows the last.
    #[inline(always)]
    pub fn digits_from(&self, rank: usize) -> &[u8] {
        &self.digits[rank..]
    }

    /// The layer must not have changed since [`Decoded::index`].
    #[inline(always)]
    pub fn indexed(&self) -> Indexed<'_> {
        Indexed { marks: &self.marks, digits: &self.digits, ranks: &self.ranks[..self.marks.len()] }
    }

    /// Lets `work` add the lanes from `lane` on, with at most so many digits. No later lane may be marked yet.
    #[inline(always)]
    pub fn fill(&mut self, lane: usize, digits: usize, work: impl FnOnce(&mut Filler<'_>)) {
        self.make_room(digits);
        let (word, count) = (self.marks[lane / GROUP], self.count);
        let mut filler = Filler { marks: &mut self.marks, digits: &mut self.digits, count, lane, word };
        work(&mut filler);
        filler.marks[filler.lane / GROUP] = filler.word;
        self.count = filler.count;
    }

    /// Adds one lane's digit, which must not be zero.
    #[inline(always)]
    pub fn add(&mut self, lane: usize, digit: u8) {
        self.make_room(1);
        self.marks[lane / GROUP] |= 1 << (lane % GROUP);
        self.digits[self.count] = digit;
        self.count += 1;
    }

    /// Adds all of another layer, whose first lane is `first_lane` here.
    #[inline(always)]
    pub fn append(&mut self, first_lane: usize, other: &Self) {
        self.fill(
            first_lane,
            other.count,
            #[inline(always)]
            |filler| {
                other.marks().iter().for_each(|&marks| filler.add_marks(marks, GROUP));
                filler.add_digits(&other.digits[..other.count]);
            },
        );
    }

    /// Appends the layer's code to `out`.
    pub fn write(&self, codec: &mut LadderCodec, out: &mut Vec<u8>) {
        let mut digits = &self.digits[..];
        for (block, marks) in self.marks().chunks(MAX_LEN / GROUP).enumerate() {
            let (lanes, header) = (MAX_LEN.min(self.lanes - block * MAX_LEN), out.len());
            out.push(0);
            codec.with_buffer(|codec, buffer| {
                let count = with_vectors!(codec.level, |_vectors| {
                    let (words, mut count) = (&mut buffer.0.as_chunks_mut().0[..marks.len()], 0);
                    for group in 0..marks.len() {
                        words[group] = marks[group].to_le_bytes();
                        count += marks[group].count_ones() as usize;
                    }
                    count
                });
                out[header] = codec.write_flags(buffer, lanes, count, out);
                with_vectors!(codec.level, |_vectors| for at in (0..count).step_by(GROUP) {
                    *array_mut(&mut buffer.0[at..]) = map(array(&digits[at..]), code_of);
                });
                codec.write(buffer, count, Content::Digits, out);
                digits = &digits[count..];
            });
        }
    }

    /// Fills an unmarked layer from its code, distrusting that, and advances `input` past it.
    pub fn read(&mut self, codec: &mut LadderCodec, input: &mut &[u8]) -> Result<()> {
        for first in (0..self.lanes).step_by(MAX_LEN) {
            let (lanes, form) = (MAX_LEN.min(self.lanes - first), take(input, 1)?[0]);
            let count = codec.with_buffer(|codec, flags| {
                let count = codec.read_flags(form, input, lanes, flags)?;
                let marks = &mut self.marks[first / GROUP..][..lanes.div_ceil(GROUP)];
                for (marks, word) in marks.iter_mut().zip(flags.0.as_chunks().0) {
                    *marks = u64::from_le_bytes(*word);
                }
                Ok::<_, reshard_base::Error>(count)
            })?;
            self.make_room(count);
            let digits = &mut self.digits[self.count..][..count + GROUP];
            codec.read(input, count, digits)?;
            *array_mut(&mut digits[count..]) = [0; GROUP];
            let nonzero = with_vectors!(codec.level, |vectors| {
                let mut nonzero = u64::MAX;
                for group in &mut digits.as_chunks_mut().0[..count.div_ceil(GROUP)] {
                    *group = map(group, digit_of);
                    nonzero &= vectors.test_any(group, u8::MAX);
                }
                nonzero
            });
            ensure(nonzero == u64::MAX, "a marked lane has no step")?;
            self.count += count;
        }
        Ok(())
    }
}

#[inline(always)]
fn code_of(digit: u8) -> u8 {
    (digit << 1 ^ (digit.cast_signed() >> 7).cast_unsigned()).wrapping_sub(1)
}

#[inline(always)]
fn digit_of(code: u8) -> u8 {
    let folded = code.wrapping_add(1);
    folded >> 1 ^ (folded & 1).wrapping_neg()
}

/// A step's digit with this number, from the lowest.
#[inline(always)]
pub(crate) fn digit(step: i64, number: usize) -> u8 {
    /// With 128 added to each digit, a step's digits are its bytes.
    const BIAS: i64 = 0x80_8080_8080;
    ((step + BIAS) >> (8 * number)) as u8 ^ 0x80
}

/// [`digit`] for a lane of 1 or 2 bytes. Vectors hold twice as many such steps.
#[inline(always)]
pub(super) fn narrow_digit(step: i32, number: usize) -> u8 {
    ((step + 0x80_8080) >> (8 * number as u32)) as u8 ^ 0x80
}

impl Filler<'_> {
    /// Adds the marks of up to a group of lanes. Their digits must be the next to be added.
    #[inline(always)]
    pub fn add_marks(&mut self, marks: u64, len: usize) {
        let used = self.lane % GROUP;
        self.word |= marks << used;
        self.marks[self.lane / GROUP] = self.word;
        let spilled = marks >> 1 >> (GROUP - 1 - used);
        self.word = select_unpredictable(used + len >= GROUP, spilled, self.word);
        self.lane += len;
    }

    #[inline(always)]
    pub fn add_digits(&mut self, digits: &[u8]) {
        self.digits[self.count..][..digits.len()].copy_from_slice(digits);
        self.count += digits.len();
    }

    /// Adds a group of lanes, given the digits of all of them. Those that aren't marked are left out.
    #[inline(always)]
    pub fn add_group(&mut self, vectors: impl Vectors, marks: u64, digits: &Group) {
        self.add_marks(marks, GROUP);
        vectors.compress(digits, marks, array_mut(&mut self.digits[self.count..]));
        self.count += marks.count_ones() as usize;
    }

    /// Adds up to a group of lanes, given the digits of the marked ones in a row.
    #[inline(always)]
    pub fn add_run(&mut self, marks: u64, len: usize, digits: &Group) {
        const HALF: usize = GROUP / 2;
        self.add_marks(marks, len);
        let (count, room) = (marks.count_ones() as usize, &mut self.digits[self.count..self.count + GROUP]);
        // Half a group seldom spans two cache lines, and is nearly always enough.
        *array_mut::<_, HALF>(room) = *array(digits);
        if count > HALF {
            *array_mut::<_, HALF>(&mut room[HALF..]) = *array(&digits[HALF..]);
        }
        self.count += count;
    }
}

/// The marks of a group of lanes that starts `skipped` lanes into two words.
#[inline(always)]
fn join_words([low, high]: [u64; 2], skipped: usize) -> u64 {
    ((u128::from(high) << GROUP | u128::from(low)) >> (skipped % GROUP)) as u64
}

impl<'a> Indexed<'a> {
    /// The marks of 1 to 64 lanes from `lane` on.
    #[inline(always)]
    pub fn marks(self, lane: usize, len: usize) -> u64 {
        join_words(*array(&self.marks[lane / GROUP..lane / GROUP + 2]), lane) & u64::MAX >> (GROUP - len)
    }

    /// Visits `len` lanes from `lane` on, a group at a time. It gives each group's number, its count of lanes, its
    /// marks and the rank of its first digit.
    #[inline(always)]
    pub fn for_groups(self, lane: usize, len: usize, mut visit: impl FnMut(usize, usize, u64, usize)) {
        let (whole, rest, mut rank) = (len / GROUP, len % GROUP, self.rank(lane));
        let (low, high) = (&self.marks[lane / GROUP..][..whole], &self.marks[lane / GROUP + 1..][..whole]);
        for group in 0..whole {
            let marks = join_words([low[group], high[group]], lane);
            visit(group, GROUP, marks, rank);
            rank += marks.count_ones() as usize;
        }
        if rest > 0 {
            visit(whole, rest, self.marks(lane + len - rest, rest), rank);
        }
    }

    /// The number of marks before a lane.
    #[inline(always)]
    pub fn rank(self, lane: usize) -> usize {
        let before = self.marks[lane / GROUP] & ((1 << (lane % GROUP)) - 1);
        (self.ranks[lane / GROUP] + before.count_ones()) as usize
    }

    #[inline(always)]
    pub fn digits_in(self, ranks: Range<usize>) -> &'a [u8] {
        &self.digits[ranks]
    }

    /// The digits from this rank on. Those past the last mean nothing.
    #[inline(always)]
    pub fn digits(self, rank: usize) -> &'a Group {
        array(&self.digits[rank..rank + GROUP])
    }
}
