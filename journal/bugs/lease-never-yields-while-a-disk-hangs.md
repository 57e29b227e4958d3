# A publish stays stuck while a disk hangs

## Found by

An independent tester of the core's fixes (a model).

## How it showed

One store's syncs hung, and a silent lease had another's room. A publish had neither committed nor failed after 180 s, and went on waiting once the room was free.

## Cause

A writer that has tried every store [insists](../slow-disks.md), and the store then kept it for as long as the disk took. So its round never ended. It neither asked for room, nor tried the full store again, nor reached its limit of 120 s.

## Fix

A store whose disk hangs counts as down, so it now sends away every writer that needs the disk, even one that insists. A disk that is only slow is still waited for. A deadline in the writer would have cut off healthy stores behind slow links.

## Test

`test_a_publish_leaves_a_hung_disk_for_a_store_that_gets_room` in `python/tests/faults/test_keeping.py`. The tester's publish now commits after 31 s, as with a dead store.

## Cost

A publish that needs a disk which hangs for over 120 s now fails, as it does for a dead store.
