//! Refusing, before it is begun, a write that would give different values to arrays that are one memory.

use std::ops::Range;

use reshard_base::{Error, Result};
use reshard_memory::Twin;
use reshard_plan::{ApplyPlan, Destinations};

/// Each pass looks at some of the bytes that are mapped twice, and needs two bytes of memory for each.
const MAX_PASSES: usize = 4;
const MIN_PASS_BYTES: usize = 1 << 20;
/// Set in a cell that has a value.
const TAKEN: u16 = 0x100;

/// Takes a plan and the bytes that it would be run on.
pub(crate) type Rehearse<'a> = &'a mut dyn FnMut(&ApplyPlan, &[u8]) -> Result<()>;

pub(crate) fn contradiction() -> Error {
    Error::invalid(
        "some arrays are one memory that is mapped twice, but the version gives them different values",
    )
}

/// Fails if the write that `play` goes through gives one byte of a file two values. It writes nothing.
pub(crate) fn refuse_clashes(
    destinations: &Destinations<'_>,
    mut play: impl FnMut(Rehearse<'_>) -> Result<()>,
) -> Result<()> {
    let twins = Twin::among(destinations.spans());
    let places = twins.iter().map(|twin| twin.place + twin.addresses.len()).max().unwrap_or(0);
    let per_pass = places.div_ceil(MAX_PASSES).max(MIN_PASS_BYTES);
    for first in (0..places).step_by(per_pass) {
        let pass = first..places.min(first + per_pass);
        let (addresses, starts): (Vec<_>, Vec<_>) = twins.iter().filter_map(|twin| clip(twin, &pass)).unzip();
        let (mut cells, mut clashes) = (vec![0; pass.len()], false);
        play(&mut |apply, staged| {
            apply.preview(staged, destinations, &addresses, |twin, offset, values| {
                for (cell, &value) in cells[starts[twin] + offset..].iter_mut().zip(values) {
                    let value = TAKEN | u16::from(value);
                    clashes |= (*cell != 0) & (*cell != value);
                    *cell = value;
                }
            })?;
            if clashes { Err(contradiction()) } else { Ok(()) }
        })?;
    }
    Ok(())
}

/// A twin's addresses that have these places, and where they start among them.
fn clip(twin: &Twin, places: &Range<usize>) -> Option<(Range<usize>, usize)> {
    let (start, end) = (twin.place.max(places.start), (twin.place + twin.addresses.len()).min(places.end));
    let address = |place| twin.addresses.start + (place - twin.place);
    (start < end).then(|| (address(start)..address(end), start - places.start))
}
