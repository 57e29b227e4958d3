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
        arrays::check_count(arrays.len(), self.numbers.len())?;
        (0..self.numbers.len() as u32).try_for_each(|shard| {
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Member {
    /// Its index on the packed side's member axis.
    pub position: u32,
    pub shard: u32,
}

/// Boxes of one size, at several places in each of several arrays.
#[derive(Debug)]
pub(crate) struct Batch {
    pub cut: Cut,
    pub places: Vec<Place>,
}

/// What the boxes of a batch have in common.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) struct Cut {
    /// A range of the bundle's members.
    pub members: Range<usize>,
    pub size: Dims,
    /// The packed side's strides, for one position and then for each axis.
    pub position_stride: u64,
    pub strides: Dims,
}

#[derive(Debug)]
pub(crate) struct Place {
    /// Where the box of the cut's first member starts in the packed buffer.
    pub packed: u64,
    /// Where the box starts in each array.
    pub origin: Dims,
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
}

/// Runs bundles against one set of arrays and one packed buffer.
pub(crate) struct Transfer<'a> {
    forms: &'a Forms,
    arrays: &'a Arrays,
    direction: Direction,
    // Kept between bundles, since a model may have very many small ones.
    starts: Vec<Pointers>,
    offsets: Vec<Offsets>,
}

impl<'a> Transfer<'a> {
    pub fn new(forms: &'a Forms, arrays: &'a Arrays, direction: Direction) -> Result<Self> {
        forms.check(arrays)?;
        Ok(Self { forms, arrays, direction, starts: Vec::new(), offsets: Vec::new() })
    }

    /// # Safety
    /// The bundle's boxes must lie within its members' forms, and within the buffer at `packed`. The side
    /// that the direction writes must be writable, and not in use by anything else.
    pub unsafe fn run(&mut self, bundle: &Bundle, packed: *mut u8) {
        let arrays = self.arrays;
        for batch in &bundle.batches {
            let members = &bundle.members[batch.cut.members.clone()];
            for alike in members.chunk_by(|a, b| arrays.get(a.shard).1 == arrays.get(b.shard).1) {
                self.starts.clear();
                for member in alike {
                    let skipped =
                        u64::from(member.position - members[0].position) * batch.cut.position_stride;
                    let (from, to) =
                        self.orient(arrays.get(member.shard).0, packed.wrapping_add(skipped as usize));
                    self.starts.push(Pointers { from, to });
                }
                let nest = self.prepare(batch, bundle.stored_dtype, alike[0].shard);
                // SAFETY: `new` checked the arrays against the forms, and the caller vouches for the rest.
                unsafe { nest.copy_many(&self.starts, &mut self.offsets) };
            }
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
