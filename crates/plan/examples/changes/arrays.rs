//! The writer's pass on arrays of several forms, beside a whole copy followed by checksums.

use std::hint::black_box;

use reshard_base::{Result, checksum};
use reshard_plan::*;

use crate::{Input, REPEATS, huge_pages, seconds};

const MODEL_BYTES: usize = 128 << 20;

struct Form {
    name: &'static str,
    shape: [usize; 2],
    dtype: DType,
    is_transposed: bool,
}

const FORMS: [Form; 5] = [
    Form { name: "tensors of 1 KiB", shape: [8, 64], dtype: DType::BF16, is_transposed: false },
    Form { name: "tensors of 272 KiB", shape: [32, 4352], dtype: DType::BF16, is_transposed: false },
    Form { name: "cast from f32", shape: [1024, 4096], dtype: DType::F32, is_transposed: false },
    Form { name: "cast from f32, of 1 KiB", shape: [8, 64], dtype: DType::F32, is_transposed: false },
    Form { name: "transposed", shape: [1024, 4096], dtype: DType::BF16, is_transposed: true },
];

/// The input must be bf16.
pub fn measure(input: &Input) -> Result<()> {
    FORMS.iter().try_for_each(|form| form.measure(input))
}

impl Form {
    fn measure(&self, input: &Input) -> Result<()> {
        let (shape, width) = (self.shape.map(|len| len as u64), self.dtype.size());
        let elements = self.shape[0] * self.shape[1];
        let shard = |index| Shard {
            store_as: Some(DType::BF16),
            ..Shard::part(format!("t.{index}"), self.dtype, &shape, &[0, 0], &shape)
        };
        let shards: Vec<_> = (0..MODEL_BYTES.min(input.old.len()) / 2 / elements).map(shard).collect();
        let layout = Layout::seal(&[Declaration::new(&shards, &[], 1)?])?;
        let plan = SnapshotPlan::new(&layout, 0, &shards)?;
        // An f32 has its bf16 in its upper half.
        let states = [&input.old, &input.new].map(|state| {
            let lanes = state[..plan.bytes() as usize].chunks(2);
            lanes.flat_map(|lane| [0, 0, lane[0], lane[1]].into_iter().skip(4 - width)).collect::<Vec<u8>>()
        });
        let strides = if self.is_transposed { [1, self.shape[0]] } else { [self.shape[1], 1] };
        let [old, new] = states.each_ref().map(|state| {
            let strides = strides.map(|stride| (stride * width) as isize);
            let array =
                |bytes: &[u8]| RawArray { data: bytes.as_ptr().cast_mut(), strides: strides.to_vec() };
            // SAFETY: each array is a chunk of its shard's size, which outlives the sources and is never written.
            unsafe { Sources::strided(state.chunks(elements * width).map(array).collect()) }
        });

        let (mut snapshot, mut best) = (huge_pages(plan.bytes() as usize), [f64::INFINITY; 3]);
        let update = |snapshot: &mut [u8], sources, compare| {
            for index in layout.extents_of(0) {
                let extent = layout.extent(index);
                let bytes = &mut snapshot[extent.offset as usize..][..extent.len as usize];
                black_box(plan.update(&layout, index, sources, bytes, compare).unwrap());
            }
        };
        for _ in 0..REPEATS {
            let whole = seconds(|| {
                plan.run(&new, &mut snapshot).unwrap();
                black_box(snapshot.chunks(CHUNK_BYTES).map(checksum).collect::<Vec<_>>());
            });
            let copying = seconds(|| update(&mut snapshot, &old, Update::COPY));
            let comparing = seconds(|| update(&mut snapshot, &new, Update::DELTA));
            crate::lower(&mut best, [whole, copying, comparing]);
        }
        let [whole, copying, comparing] = best.map(|seconds| seconds * 1e9 / plan.bytes() as f64);
        println!("{:<36} {whole:.3} s/GB whole, {copying:.3} copying, {comparing:.3} comparing", self.name);
        Ok(())
    }
}
