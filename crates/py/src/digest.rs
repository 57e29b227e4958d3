//! The host's kernel for the digest of an adapter's base. See `journal/base-digests.md`.

use std::thread;

use numpy::PyReadonlyArray1;
use pyo3::prelude::*;

use crate::error::invalid;

/// A thread is worth starting for this much.
const BYTES_PER_THREAD: usize = 4 << 20;

/// The sum of a matrix's unsigned elements, each times the keys of its row and its column, modulo 2^64.
#[pyfunction]
pub fn keyed_sum(
    py: Python<'_>,
    matrix: PyReadonlyArray1<'_, u8>,
    row_keys: PyReadonlyArray1<'_, u64>,
    column_keys: PyReadonlyArray1<'_, u64>,
    max_threads: usize,
) -> PyResult<u64> {
    let (matrix, rows, columns) = (matrix.as_slice()?, row_keys.as_slice()?, column_keys.as_slice()?);
    let elements = rows.len().saturating_mul(columns.len());
    let sum = match matrix.len().checked_div(elements).filter(|width| width * elements == matrix.len()) {
        Some(1) => sum_fast::<1>,
        Some(2) => sum_fast::<2>,
        Some(4) => sum_fast::<4>,
        _ => return Err(invalid("a matrix needs 1, 2 or 4 bytes for each pair of keys")),
    };
    let threads = (matrix.len() / BYTES_PER_THREAD).min(max_threads).max(1);
    let rows_each = rows.len().div_ceil(threads);
    let mut shares = matrix.chunks(matrix.len() / rows.len() * rows_each).zip(rows.chunks(rows_each));
    let (own, own_rows) = shares.next().expect("there is a row");
    Ok(py.detach(|| {
        thread::scope(|scope| {
            let others: Vec<_> =
                shares.map(|(part, rows)| scope.spawn(move || sum(part, rows, columns))).collect();
            let results = others.into_iter().map(|other| other.join().expect("a sum can't fail"));
            results.fold(sum(own, own_rows, columns), u64::wrapping_add)
        })
    }))
}

fn sum_fast<const WIDTH: usize>(matrix: &[u8], rows: &[u64], columns: &[u64]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn wide<const WIDTH: usize>(matrix: &[u8], rows: &[u64], columns: &[u64]) -> u64 {
            sum::<WIDTH>(matrix, rows, columns)
        }
        // SAFETY: the processor has AVX2.
        return unsafe { wide::<WIDTH>(matrix, rows, columns) };
    }
    sum::<WIDTH>(matrix, rows, columns)
}

#[inline(always)]
fn sum<const WIDTH: usize>(matrix: &[u8], rows: &[u64], columns: &[u64]) -> u64 {
    let mut total = 0u64;
    for (row, row_key) in matrix.chunks_exact(WIDTH * columns.len()).zip(rows) {
        let mut of_row = 0u64;
        for (element, key) in row.chunks_exact(WIDTH).zip(columns) {
            let mut word = [0; 4];
            word[..WIDTH].copy_from_slice(element);
            of_row = of_row.wrapping_add(key.wrapping_mul(u32::from_le_bytes(word).into()));
        }
        total = total.wrapping_add(of_row.wrapping_mul(*row_key));
    }
    total
}
