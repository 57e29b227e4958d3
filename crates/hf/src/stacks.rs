//! Weights in FP8 whose scales a loader would drop, and which an exported folder therefore has in bf16.
//!
//! transformers pairs scales only with a tensor named `weight`. Where it dequantises a checkpoint, as on CPUs, it would take the
//! codes of stacked experts for their values. SGLang does that with a Llama's matrices if their scales are called
//! `weight_scale_inv`. A matrix is treated as a stack of one.

use std::collections::{BTreeMap, BTreeSet};

use half::{bf16, f16};
use reshard_base::{Error, Result};
use reshard_client::{DType, Layout, Shard};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::{
    extras::{Extras, file_in},
    source::CONFIG_FILE,
};

/// The small file in which a `Publisher` names the stacks that it has quantised. An export has it only with the
/// stacks in FP8, so that an import brings it back.
pub const FILE: &str = "reshard_fp8_stacks.json";
const QUANTISATION: &str = "quantization_config";

/// A version's stacks in FP8, by their names.
#[derive(Default, Deserialize)]
pub struct Stacks(BTreeMap<String, Stack>);

#[derive(Deserialize)]
pub struct Stack {
    scales: String,
    /// The lengths of the box whose elements share a scale.
    block: [u64; 3],
}

#[derive(Deserialize)]
struct Note {
    stacks: Stacks,
    /// The version's own, with the stacks among its plain layers. There is none if no layer stays quantised.
    quantization_config: Option<Box<RawValue>>,
}

/// The note of a version that would be misread, and isn't dequantised.
#[derive(Deserialize)]
struct Refusal {
    misread: String,
}

type Fields = BTreeMap<String, Box<RawValue>>;

impl Stacks {
    /// Takes the version's note, and gives its files the config that goes with plain stacks.
    pub fn make_plain(extras: &mut Extras, layout: &Layout) -> Result<Self> {
        let Some(file) = extras.get(FILE) else { return Ok(Self::default()) };
        if let Ok(Refusal { misread }) = serde_json::from_slice(file) {
            return Err(Error::invalid(format!(
                "transformers would lose or misread {misread:?} in this quantised checkpoint, or fail on it; add \
                 --as-stored to export it for an engine, or export a plain version"
            )));
        }
        let note = serde_json::from_slice::<Note>(file).ok();
        let note = note.filter(|note| note.stacks.0.iter().all(|(name, stack)| stack.fits(name, layout)));
        let config = extras.get(CONFIG_FILE).and_then(|file| serde_json::from_slice::<Fields>(file).ok());
        let (Note { stacks, quantization_config }, mut config) = note.zip(config).ok_or_else(|| {
            Error::invalid(format!(
                "the version's {FILE} doesn't fit its tensors and config; add --as-stored"
            ))
        })?;
        config.remove(QUANTISATION);
        config.extend(quantization_config.map(|it| (QUANTISATION.into(), it)));
        extras.insert(CONFIG_FILE, serde_json::to_vec_pretty(&config).expect("its keys are text").into());
        extras.remove(FILE);
        tracing::warn!(
            "{} of the FP8 weights are written in bf16, since a loader would drop their scales; for an engine that is \
             to take this model's versions, add --as-stored",
            stacks.0.len()
        );
        Ok(stacks)
    }

    /// One file has no config to say that its stacks are plain, and engines would then look for their scales.
    pub fn check_one_file(layout: &Layout) -> Result<()> {
        if layout.tensors().any(|tensor| file_in(tensor.name) == Some(FILE)) {
            return Err(Error::invalid(
                "the version has quantised weights that a loader may misread, and one file has no \
                 config to list them as bf16; export to a folder, or add --as-stored for an engine",
            ));
        }
        Ok(())
    }

    /// Refuses a version that has other stacks than these: tensors in FP8 with three axes, whose module has scales.
    pub fn check_has_all(&self, layout: &Layout) -> Result<()> {
        let scales = layout
            .tensors()
            .filter_map(|tensor| tensor.name.rfind("scale").map(|at| module_of(&tensor.name[..at])));
        let scaled = BTreeSet::from_iter(scales);
        let mut stacks = layout.tensors().filter(|tensor| {
            matches!(tensor.dtype, DType::F8E4M3 | DType::F8E5M2)
                && tensor.shape.len() == 3
                && (scaled.contains(module_of(tensor.name)) || scaled.contains(tensor.name))
        });
        match stacks.find(|tensor| self.get(tensor.name).is_none()) {
            Some(stack) => Err(Error::invalid(format!(
                "the version has {:?} as stacked experts in FP8, whose scales transformers may drop, and no {FILE} says \
                 how to write them in bf16; add --as-stored to export them as they are, for an engine",
                stack.name
            ))),
            None => Ok(()),
        }
    }

    pub fn get(&self, name: &str) -> Option<&Stack> {
        self.0.get(name)
    }

    /// The dtype in which a tensor is exported. A stack's scales are left out.
    pub fn exported(&self, name: &str, stored: DType) -> Option<DType> {
        let dtype = if self.0.contains_key(name) { DType::BF16 } else { stored };
        self.0.values().all(|stack| stack.scales != name).then_some(dtype)
    }
}

impl Stack {
    fn fits(&self, name: &str, layout: &Layout) -> bool {
        let (Some(codes), Some(scales)) = (layout.tensor(name), layout.tensor(&self.scales)) else {
            return false;
        };
        let steps = self.block.iter().rev();
        let grid = codes.shape.iter().rev().zip(steps).map(|(length, &step)| length.div_ceil(step));
        matches!((codes.dtype, codes.shape.len()), (DType::F8E4M3, 2 | 3))
            && matches!(scales.dtype, DType::F32 | DType::U8)
            && !self.block.contains(&0)
            && grid.eq(scales.shape.iter().rev().copied())
    }

    /// The scales of a box of the stack.
    pub fn scales_of(&self, part: &Shard, layout: &Layout) -> Shard {
        let (tensor, start) = (layout.tensor(&self.scales).expect("the stack fits"), start_of(part));
        let first = [0, 1, 2].map(|axis| start[axis] / self.block[axis]);
        let end = |axis: usize| start[axis] + lengths_of(part)[axis];
        let size = [0, 1, 2].map(|axis| end(axis).div_ceil(self.block[axis]) - first[axis]);
        let lacking = 3 - part.size.len();
        Shard::part(&self.scales, tensor.dtype, tensor.shape, &first[lacking..], &size[lacking..])
    }

    /// Fills `values` with a box in bf16. `grid` is what [`Self::scales_of`] gave.
    pub fn dequantise(
        &self,
        (part, codes): (&Shard, &[u8]),
        (grid, scales): (&Shard, &[u8]),
        values: &mut [u8],
    ) {
        let scales: Vec<f32> = match grid.dtype {
            DType::U8 => scales.iter().map(|&exponent| 2f64.powi(i32::from(exponent) - 127) as f32).collect(),
            _ => scales.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect(),
        };
        let (size, bands) = (lengths_of(part), lengths_of(grid));
        let (start, first, width) = (start_of(part), start_of(grid), size[2] as usize);
        let block_at = |axis: usize, index: u64| (start[axis] + index) / self.block[axis] - first[axis];
        let columns = Vec::from_iter((0..size[2]).map(|column| block_at(2, column) as usize));
        let decoded: [f32; 256] = std::array::from_fn(|code| decode(code as u8));
        let rows = codes.chunks(width).zip(values.as_chunks_mut::<2>().0.chunks_mut(width));
        for (row, (codes, values)) in (0..).zip(rows) {
            let band = block_at(0, row / size[1]) * bands[1] + block_at(1, row % size[1]);
            let scales = &scales[(band * bands[2]) as usize..];
            for ((&code, value), &column) in codes.iter().zip(values).zip(&columns) {
                *value = bf16::from_f32(decoded[usize::from(code)] * scales[column]).to_le_bytes();
            }
        }
    }
}

fn module_of(name: &str) -> &str {
    name.rsplit_once('.').map_or("", |(module, _)| module)
}

fn start_of(part: &Shard) -> [u64; 3] {
    part.offset.as_ref().map_or([0; 3], |offset| on_three_axes(offset, 0))
}

fn lengths_of(part: &Shard) -> [u64; 3] {
    on_three_axes(&part.size, 1)
}

fn on_three_axes(numbers: &[u64], for_a_matrix: u64) -> [u64; 3] {
    let mut all = [for_a_matrix; 3];
    all[3 - numbers.len()..].copy_from_slice(numbers);
    all
}

/// An e4m3 is an f16 with fewer bits and a bias that is lower by 8. Only its largest code is no number.
fn decode(code: u8) -> f32 {
    match (u16::from(code & 0x80), u16::from(code & 0x7f)) {
        (_, 0x7f) => f32::NAN,
        (sign, magnitude) => f16::from_bits(sign << 8 | magnitude << 7).to_f32() * 256.0,
    }
}
