# A tiny version that waits for a bucket keeps a silent lease from yielding

## Found by

An independent tester of the last fixes (a model).

## How it showed

A sparse import got `Full` beside a silent lease on 95 MiB, though ending that lease would have made room. The lease's model also had versions of 100 bytes that waited for a dead bucket.

## Cause

Versions that wait for a bucket yield only to [a publish that is known to fit](sparse-import-gets-full-beside-due-versions.md). `skips_archiving` judges that by whole models, so their leases fall under the same test.

## Fix

Open, and none was tried. A model's leases would have to yield in a round of their own. `reshard release` makes the room.

## Test

None of its own. `test_room_is_made_for_an_import_that_fits_only_as_deltas` in `python/tests/faults/test_yielding.py` is expected to fail by the same rule.

## Cost

None.
