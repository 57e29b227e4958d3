# A sparse import gets `Full` beside a silent lease

## Found by

An independent tester of the fixes to room (a model).

## How it showed

An import of 140 MiB, about 20 MiB as deltas, needed part of the 95 MiB that a paused worker's lease kept. It failed with `Full`. The same bytes committed through a writer.

## Cause

[An earlier fix](versions-yield-to-a-hopeless-import.md) counted every extent that an import has yet to read as whole, whatever would yield.

## Fix

The import marks those extents. The leader leaves them out of its trial if only leases would yield. [The case with a bucket](sparse-import-gets-full-beside-due-versions.md) is open.

## Test

`test_room_is_made_for_an_import_that_fits_only_as_deltas` in `python/tests/faults/test_yielding.py`.

## Cost

A silent lease may end for an import that turns out too large. The request for room has one more field.
