# A saved version keeps one copy beside versions that wait for a bucket

## Found by

An independent tester of the fixes to room (a model).

## How it showed

A bucket was dead, and a second rack had just joined with one small store. A store of the first rack was lost. Saved versions stayed at one copy, while versions that only the archive kept filled the other stores.

## Cause

[An earlier fix](versions-yield-to-a-publish-that-fits-only-one-rack.md) let nothing yield to repair unless the version would then be in both racks.

## Fix

Repair skips that trial for an extent with fewer than two copies, or with fewer than its model asks for if the version is acknowledged. Such a copy is worth its room in any rack.

## Test

`test_due_versions_yield_to_a_second_copy_though_the_other_rack_is_too_small` in `python/tests/faults/test_yielding.py`. No test has a lost third copy.

## Cost

None.
