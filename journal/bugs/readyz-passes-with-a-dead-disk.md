# `/readyz` passed with a dead disk

## Found by

An independent tester of the unreleased 0.4.0 (a model).

## How it showed

A store's disk had died, and its extents had one copy. Every pod was ready, so a scheduler could take the other holder
away.

## Cause

The leader took the store for down, but the node's own readiness didn't look at its disk.

## Fix

Both now ask the same question: whether the disk hangs or fails.

## Test

`test_a_store_whose_disk_has_turned_read_only_is_named_and_is_not_ready`, in `python/tests/faults/test_absent_disks.py`.

## Cost

None.
