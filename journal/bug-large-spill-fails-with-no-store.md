# Open: a spill file that fails in mid-write, with no store in reach, leaves mixed arrays

## Found by

The documents admit it. It is what is left of [a wider bug](bug-spill-damaged-before-apply.md).

## How it showed

Damage is found after writing has begun, and no store answers within the timeout. The call raises `Timeout`,
`reader.version` is `None`, and the arrays have parts of two versions until a read succeeds.

## Cause

The old bytes are overwritten and the new ones are on no reachable medium. A spill file is used exactly when the host
has no memory for a second copy.

## Fix

None is possible without that memory. `--spill-disk 0` rules the case out.

## Tried and rejected

Checking the whole file first. At real size it took the first version's pause from 7.4 s to 23 s, and the disk can still
fail between the two passes.

## Test

`test_a_failed_read_of_a_large_spill_file_leaves_the_arrays_alone` in `python/tests/faults/test_open_edges.py`, which is
expected to fail.
