//! Random models, cuts, views and arrays.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

use fastrand::Rng;
use reshard_plan::*;

use super::{in_tensor, indices};

const POISON: u8 = 0xa5;
const CASTABLE: [DType; 3] = [DType::F32, DType::BF16, DType::F16];

/// An offset and a size.
pub type Cell = (Vec<u64>, Vec<u64>);

pub struct Model {
    /// Whole shards, with one for each alias.
    pub tensors: Vec<Shard>,
    pub aliases: Vec<(String, String)>,
    pub ranks: Vec<Vec<Shard>>,
}

impl Model {
    pub fn random(random: &mut Rng, side: u64) -> Self {
        let mut model = Self { tensors: vec![], aliases: vec![], ranks: vec![vec![]; random.usize(1..7)] };
        for family in 0..random.usize(1..5) {
            let dims = *random.choice(&[0, 1, 1, 2, 2, 2, 2, 3, 3, 4, 6, 8]).unwrap();
            let side = (side.pow(2) as f64).powf(1.0 / f64::from(dims.max(1))).ceil() as u64;
            let shape: Vec<_> =
                (0..dims).map(|_| if random.u8(..40) == 0 { 0 } else { random.u64(1..=side) }).collect();
            let dtype = *random.choice(DType::ALL).unwrap();
            let cuts: Vec<_> =
                (0..random.usize(1..3)).map(|_| random_cut(random, &shape, model.ranks.len())).collect();
            for member in 0..random.usize(1..12) {
                let name = format!("é{member}.{family}");
                for ((offset, size), rank) in random.choice(&cuts).unwrap() {
                    let shard = Shard::part(&name, or_cast(random, dtype), &shape, offset, size);
                    model.ranks[*rank].push(Shard { store_as: Some(dtype), ..shard });
                }
                if random.u8(..8) == 0 {
                    model.aliases.push((format!("tied.{name}"), name.clone()));
                    model.tensors.push(Shard::whole(format!("tied.{name}"), dtype, &shape));
                }
                model.tensors.push(Shard::whole(name, dtype, &shape));
            }
        }
        model.ranks.iter_mut().for_each(|shards| random.shuffle(shards));
        model
    }

    /// Tensors of one shape often get the same box, as they do from real readers.
    pub fn random_view(&self, random: &mut Rng) -> Vec<Shard> {
        let (mut view, mut usual) = (Vec::new(), BTreeMap::new());
        for tensor in &self.tensors {
            for _ in 0..*random.choice(&[0, 1, 1, 1, 1, 2, 3]).unwrap() {
                let fresh = random_box(random, &tensor.size);
                let usual = usual.entry(&tensor.size).or_insert(fresh.clone());
                let (offset, size) = if random.u8(..4) == 0 { &fresh } else { &*usual };
                let shard =
                    Shard::part(&tensor.name, or_cast(random, tensor.dtype), &tensor.size, offset, size);
                let shape = shard.shape.clone().filter(|_| random.bool());
                view.push(or_folded(random, Shard { cast: true, shape, ..shard }));
            }
        }
        random.shuffle(&mut view);
        view
    }
}

/// Its array may split some axes.
pub fn or_folded(random: &mut Rng, shard: Shard) -> Shard {
    let mut size = shard.size.clone();
    for _ in 0..if size.is_empty() || random.bool() { 0 } else { random.usize(..=MAX_DIMS - size.len()) } {
        let axis = random.usize(..size.len());
        let factors = Vec::from_iter((1..=size[axis]).filter(|it| size[axis].is_multiple_of(*it)));
        if let Some(factor) = random.choice(factors) {
            size[axis] /= factor;
            size.insert(axis, factor);
        }
    }
    Shard { box_size: (size != shard.size).then_some(shard.size), size, ..shard }
}

fn or_cast(random: &mut Rng, dtype: DType) -> DType {
    if CASTABLE.contains(&dtype) && random.u8(..3) == 0 { CASTABLE[random.usize(..3)] } else { dtype }
}

pub fn random_box(random: &mut Rng, shape: &[u64]) -> Cell {
    let span = |&len: &u64| {
        let (a, b) = if random.bool() { (0, len) } else { (random.u64(..=len), random.u64(..=len)) };
        (a.min(b), a.abs_diff(b))
    };
    shape.iter().map(span).unzip()
}

/// A grid or an irregular cut, with some cells empty and some on several ranks.
pub fn random_cut(random: &mut Rng, shape: &[u64], world_size: usize) -> Vec<(Cell, usize)> {
    let (mut cells, is_grid) = (vec![(vec![0; shape.len()], shape.to_vec())], random.bool());
    for _ in 0..if shape.is_empty() { 0 } else { random.usize(..7) } {
        let axis = random.usize(..shape.len());
        let at = random.u64(..=shape[axis]);
        for index in 0..cells.len() {
            let (mut offset, mut size) = cells[index].clone();
            if (offset[axis]..=offset[axis] + size[axis]).contains(&at) && (is_grid || random.bool()) {
                cells[index].1[axis] = at - offset[axis];
                (size[axis], offset[axis]) = (offset[axis] + size[axis] - at, at);
                cells.push((offset, size));
            }
        }
    }
    let most_holders = random.usize(1..=world_size);
    let holders = |cell: Cell| {
        let count = random.usize(1..=most_holders);
        random.choose_multiple(0..world_size, count).into_iter().map(move |rank| (cell.clone(), rank))
    };
    cells.into_iter().flat_map(holders).collect()
}

pub fn stored_name(name: &str) -> &str {
    name.trim_start_matches("tied.")
}

/// An element's bytes. Floats that can be cast get values that all three dtypes hold exactly.
fn element(name: &str, index: &[u64], dtype: DType) -> Vec<u8> {
    let bits = BuildHasherDefault::<DefaultHasher>::default().hash_one((stored_name(name), index));
    let value = f32::from(bits as i8) * f32::from(1u16 << (bits >> 8 & 7));
    match dtype {
        DType::F32 => value.to_le_bytes().to_vec(),
        DType::BF16 => half::bf16::from_f32(value).to_le_bytes().to_vec(),
        DType::F16 => half::f16::from_f32(value).to_le_bytes().to_vec(),
        _ => bits.to_le_bytes()[..dtype.size()].to_vec(),
    }
}

/// An array with its axes permuted, padded and reversed at random, in a poisoned buffer.
#[derive(Clone)]
pub struct Array {
    pub buffer: Vec<u8>,
    start: isize,
    pub strides: Vec<isize>,
}

impl Array {
    pub fn new(random: &mut Rng, shard: &Shard, is_plain: bool) -> Self {
        let mut order: Vec<_> = (0..shard.size.len()).rev().collect();
        let mut chance = |one_in: u8| !is_plain && random.u8(..one_in) == 0;
        if chance(2) && !order.is_empty() {
            order.rotate_left(1);
        }
        let (mut strides, mut start) = (vec![0; order.len()], isize::from(chance(3)));
        let (padding, mut reach) = (start, shard.dtype.size() as isize);
        for axis in order {
            let (stride, len) = (reach + if chance(5) { 3 } else { 0 }, shard.size[axis] as isize);
            strides[axis] = if chance(5) { -stride } else { stride };
            start -= strides[axis].min(0) * (len - 1).max(0);
            reach = stride * len;
        }
        Self { buffer: vec![POISON; (padding + reach) as usize], start, strides }
    }

    pub fn filled(self, shard: &Shard) -> Self {
        self.filled_by(shard, |index| element(&shard.name, index, shard.dtype))
    }

    /// `element` gives the bytes for an index of the tensor.
    pub fn filled_by(mut self, shard: &Shard, element: impl Fn(&[u64]) -> Vec<u8>) -> Self {
        for index in indices(&shard.size) {
            let at =
                self.start + index.iter().zip(&self.strides).map(|(&at, by)| at as isize * by).sum::<isize>();
            let bytes = element(&in_tensor(shard, &index));
            self.buffer[at as usize..][..bytes.len()].copy_from_slice(&bytes);
        }
        self
    }

    pub fn raw(&mut self) -> RawArray {
        RawArray { data: self.buffer.as_mut_ptr().wrapping_offset(self.start), strides: self.strides.clone() }
    }
}
