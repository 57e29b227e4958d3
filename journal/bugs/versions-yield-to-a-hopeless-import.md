# An import that could never fit deleted unarchived versions

## Found by

An independent tester of the fixes for pins and room (a model).

## How it showed

A bucket was dead. An import of 800 MiB onto stores of 400 MiB deleted eight versions of another model that waited for it, and then failed with `Full`. A writer with the same arrays deleted none.

## Cause

A rank that [asked for room](../yielding-room.md) listed only the extents that it had been given. An import or a restore passes them on eight at a time.
An import also has up to eight ranks, which get their extents in turn. The later ones never asked, so after a minute the leader went by the first alone.

## Fix

The ranks of an import or a restore share one list, which has every extent from the start. Whichever rank asks sends all of it, and says that it speaks for the group.
An earlier attempt listed the unread extents rank by rank. That changed nothing in the test, since the later ranks still never asked.

A trainer's rank had the same mistake while it was still copying its arrays. It now asks only once it has them all.

## Test

`test_due_versions_stay_if_an_import_could_never_fit` in `python/tests/faults/test_yielding.py`, and `a_process_that_is_all_ranks_need_ask_only_once` in `crates/proto/tests/proto/room.rs`. Restores share the code, and weren't run.

## Cost

The stores make an import's deltas, so nobody knows the size of an unread extent, and it counts as whole. On full stores, an import that would have fitted only as deltas, and only after versions that wait for a bucket had yielded, [raises `Full`](sparse-import-gets-full-beside-due-versions.md).
