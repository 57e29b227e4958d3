# Open: a spill file that fails in mid-write, with no store in reach, leaves mixed arrays

## Found by

The documents admitted it. It is what is left of [a wider bug](bug-spill-damaged-before-apply.md).

## How it showed

A file of over 256 MiB was damaged between `stage` and `apply`, and no store answered within the timeout. The call raised `Timeout`,
`reader.version` was `None`, and the arrays had parts of two versions until a read succeeded.

## Cause

A file of that size was checked only as it was copied, to save reading it twice.

## Fix

Every spill file is read and checked before any array is written, and what it lacks is pulled first.

That narrows the bug to a file that reads right and then fails, within one `apply`, while no store answers. No fix is possible for that. Once the first
byte is written, a failure can be hidden only by finishing or by undoing. Finishing takes the new bytes, which are then on no medium in reach. Undoing takes a copy of the
old ones, and a spill file is used exactly when no memory has room for one. A copy on the disk can fail as the file did. `--spill-disk 0` rules the case out.

## Test

`test_a_failed_read_of_a_large_spill_file_leaves_the_arrays_alone` in `python/tests/faults/test_open_edges.py`. Beside it,
`test_a_spill_file_that_fails_after_its_check_leaves_the_arrays_alone` is expected to fail.

## Cost

A spill file is read twice. When that was first tried at real size, with 8.75 GB a host and a smaller page cache, the first version's pause went from 7.4 s to 23 s.
Versions that come as patches or fit in memory are not affected.
