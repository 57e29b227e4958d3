# A tiny version that waits for a bucket kept a silent lease from yielding

## Found by

An independent tester of the last fixes (a model).

## How it showed

A sparse import got `Full` beside a silent lease on 95 MiB, though ending that lease would have made room. The lease's model also had versions of 100 bytes that waited for a dead bucket.

## Cause

Versions that wait for a bucket yield only to [a publish that is known to fit](sparse-import-gets-full-beside-due-versions.md). `skips_archiving` judged that by whole models, so their leases fell under the same test. So did the question whether the import should wait for a lease to fall silent.

## Fix

A model's versions yield in two lots: first those that only silent leases keep, and then those that wait for its archive. The models' order is as before, and so are the rules for each kind.
An import also waits for a lease that has yet to fall silent, whether or not any version waits for a bucket.

The publisher's own models still go first, and then the largest. So a lease behind another model's waiting versions yields only with those, under [their rule](sparse-import-gets-full-beside-due-versions.md).

## Test

`test_room_is_made_for_an_import_that_fits_only_as_deltas[lease beside tiny due versions]` in `python/tests/faults/test_yielding.py`.

## Cost

Beside waiting versions and a read in progress, an import that can't fit may get its `Full` only after two minutes, as it already did without such versions.
