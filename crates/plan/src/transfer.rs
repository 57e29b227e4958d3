//! Copies between the caller's arrays and a packed buffer, in either direction.

use std::ops::Range;

use reshard_base::{Context, Result};

use crate::{
    DType, Shard,
    arrays::{self, Arrays, Form},
    codec::Interner,
    kernel::{Axis, Element, Nest, Offsets, Pointers},
    names::Names,
    region::{self, Dims},
};

/// The form of every shard's array, and its tensor's name for errors.
#[derive(Clone, Debug)]
pub(crate) struct Forms {
    distinct: Interner<Form>,
    numbers: Vec<u32>,
    /// In the shards' order, so not for searching.
    names: Names,
}

impl Forms {
    pub fn of(shards: &[Shard]) -> Self {
        let (mut distinct, mut names) = (Interner::default(), Names::default());
        let numbers = shards.iter().map(|shard| distinct.insert_full(Form::of(shard)).0 as u32).collect();
        shards.iter().for_each(|shard| names.push(&shard.name));
        Self { distinct, numbers, names }
    }

    pub fn get(&self, shard: u32) -> &Form {
        &self.distinct[self.numbers[shard as usize] as usize]
    }

    pub fn name(&self, shard: u32) -> &str {
        self.names.get(shard as usize)
    }

    pub fn check(&self, arrays: &Arrays) -> Result<()> {
        self.check_some(arrays, 0..self.numbers.len() as u32)
    }

    /// Checks the number of arrays, and the arrays of some shards.
    pub fn check_some(&self, arrays: &Arrays, mut shards: impl Iterator<Item = u32>) -> Result<()> {
        arrays::check_count(arrays.len(), self.numbers.len())?;
        shards.try_for_each(|shard| {
            arrays.check(shard as usize, self.get(shard)).context(|| format!("tensor {:?}", self.name(shard)))
        })
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Direction {
    /// From the arrays to the packed buffer.
    Pack,
    Unpack,
}

/// Arrays of one form that take part in the same copies.
#[derive(Debug)]
pub(crate) struct Bundle {
    pub stored_dtype: DType,
    pub members: Vec<Member>,
    pub batches: Vec<Batch>,
}

/// Every batch, with its bundle.
pub(crate) fn batches(bundles: &[Bundle]) -> impl Iterator<Item = (&Bundle, &Batch)> {
    bundles.iter().flat_map(|bundle| bundle.batches.iter().map(move |batch| (bundle, batch)))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Member {
    /// Its index on the packed side's member axis.
    pub position: u32,
    pub shard: u32,
}

/// Boxes of one size, at several places in each of several arrays.
#[derive(Clone, Debug)]
pub(crate) struct Batch {
    pub cut: Cut,
    pub places: Vec<Place>,
}

/// What the boxes of a batch have in common.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Cut {
    /// A range of the bundle's members.
    pub members: Range<usize>,
    pub size: Dims,
    /// The packed side's strides, for one position and then for each axis.
    pub position_stride: u64,
    pub strides: Dims,
}

#[derive(Clone, Debug)]
pub(crate) struct Place {
    /// Where the box of the cut's first member starts in the packed buffer.
    pub packed: u64,
    /// Where the box starts in each array.
    pub origin: Dims,
}

impl Cut {
    /// The bytes from one member's box to a later member's, on the packed side.
    fn distance(&self, from: Member, to: Member) -> u64 {
        u64::from(to.position - from.position) * self.position_stride
    }
}

impl Batch {
    /// One box of the first `members` arrays, packed row-major from `packed` on.
    pub fn dense(members: usize, origin: &[u64], size: &[u64], stored_dtype: DType, packed: u64) -> Self {
        let cut = Cut {
            members: 0..members,
            size: Dims::from_slice(size),
            position_stride: size.iter().product::<u64>() * stored_dtype.bytes(),
            strides: region::strides(size, stored_dtype.bytes()),
        };
        Self { cut, places: vec![Place { packed, origin: Dims::from_slice(origin) }] }
    }

    /// Its size on the packed side.
    pub fn bytes(&self, bundle: &Bundle) -> u64 {
        self.loops().fold(bundle.stored_dtype.bytes(), u64::saturating_mul)
    }

    /// The lengths of the copy's loops, outermost first: members, places, and the box's axes.
    fn loops(&self) -> impl Iterator<Item = u64> {
        [self.cut.members.len() as u64, self.places.len() as u64]
            .into_iter()
            .chain(self.cut.size.iter().copied())
    }

    /// One of `count` disjoint parts that make up the batch, unless it is empty. They are cut along the
    /// outermost loop that is long enough, which keeps the runs whole.
    pub fn slice(&self, bundle: &Bundle, index: u64, count: u64) -> Option<Self> {
        let (level, len) = self.loops().enumerate().min_by_key(|&(_, len)| count.saturating_sub(len))?;
        let (start, end) = (len * index / count, len * (index + 1) / count);
        if start == end {
            return None;
        }
        let (mut cut, range) = (self.cut.clone(), start as usize..end as usize);
        let mut places = if level == 1 { &self.places[range.clone()] } else { &self.places }.to_vec();
        if level == 0 {
            let (members, first) = (&bundle.members[cut.members.clone()], cut.members.start);
            let skipped = cut.distance(members[0], members[range.start]);
            cut.members = first + range.start..first + range.end;
            places.iter_mut().for_each(|place| place.packed += skipped);
        } else if let Some(axis) = level.checked_sub(2) {
            cut.size[axis] = end - start;
            for place in &mut places {
                place.origin[axis] += start;
                place.packed += start * cut.strides[axis];
            }
        }
        Some(Self { cut, places })
    }
}

/// Runs batches against one set of arrays and one packed buffer.
pub(crate) struct Transfer<'a> {
    forms: &'a Forms,
    arrays: &'a Arrays,
    direction: Direction,
    // Kept between batches, since a model may have very many small ones.
    starts: Vec<Pointers>,
    offsets: Vec<Offsets>,
}

impl<'a> Transfer<'a> {
    pub fn new(forms: &'a Forms, arrays: &'a Arrays, direction: Direction) -> Self {
        Self { forms, arrays, direction, starts: Vec::new(), offsets: Vec::new() }
    }

    /// Copies one of a bundle's batches, or a slice of one.
    ///
    /// # Safety
    /// The arrays must have passed [`Forms::check`]. The batch's boxes must lie within its members' forms, and
    /// within the buffer at `packed`. On the side that the direction writes they must be writable, and not in
    /// use by anything else.
    pub unsafe fn run(&mut self, bundle: &Bundle, batch: &Batch, packed: *mut u8) {
        let arrays = self.arrays;
        let members = &bundle.members[batch.cut.members.clone()];
        for alike in members.chunk_by(|a, b| arrays.get(a.shard).1 == arrays.get(b.shard).1) {
            self.starts.clear();
            for member in alike {
                let skipped = batch.cut.distance(members[0], *member);
                let (from, to) =
                    self.orient(arrays.get(member.shard).0, packed.wrapping_add(skipped as usize));
                self.starts.push(Pointers { from, to });
            }
            let nest = self.prepare(batch, bundle.stored_dtype, alike[0].shard);
            // SAFETY: the loops reach exactly the boxes that the caller vouches for.
            unsafe { nest.copy_many(&self.starts, &mut self.offsets) };
        }
    }

    /// Fills `offsets`, and returns the copy of one box, for arrays with the strides of this shard's.
    fn prepare(&mut self, batch: &Batch, stored_dtype: DType, shard: u32) -> Nest {
        let form = self.forms.get(shard);
        let row_major = region::strides(&form.size, form.dtype.bytes());
        let given = self.arrays.get(shard).1;
        let stride = |axis: usize| given.map_or(row_major[axis] as isize, |strides| strides[axis]);
        self.offsets.clear();
        for place in &batch.places {
            let within = place.origin.iter().enumerate().map(|(axis, &at)| at as isize * stride(axis)).sum();
            let (from, to) = self.orient(within, place.packed as isize);
            self.offsets.push(Offsets { from, to });
        }
        let axes = batch.cut.size.iter().zip(&batch.cut.strides).enumerate().rev();
        let axes = axes.map(|(axis, (&count, &packed))| {
            let (from, to) = self.orient(stride(axis), packed as isize);
            Axis { count: count as usize, from, to }
        });
        let (from, to) = self.orient(form.dtype, stored_dtype);
        Nest::new(Element::of(from, to), axes)
    }

    /// Orders the array's and the packed side's values as source and target.
    fn orient<T>(&self, array: T, packed: T) -> (T, T) {
        if self.direction == Direction::Pack { (array, packed) } else { (packed, array) }
    }
}
