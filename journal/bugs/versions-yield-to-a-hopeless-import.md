# An import that could never fit deleted unarchived versions

## Found by

An independent tester of the fixes for pins and room (a model).

## How it showed

A bucket was dead. An import of 800 MiB onto stores of 400 MiB deleted eight versions of another model that waited for it, and then failed with `Full`. A writer with the same arrays deleted none.

## Cause

A rank that [asks for room](../yielding-room.md) listed only the extents that it had been given. An import or a restore passes them on eight at a time.
An import also has up to eight ranks, which get their extents in turn. The later ones never ask, so after a minute the leader goes by the first alone.

## Fix

**Open.** One attempt listed the unread extents from the start, for a layout with one rank. It missed that imports have several, changed nothing in the test, and was undone.

Each rank would have to report its list whenever one of them asks, since the leader keeps what a rank last lacked until it closes.
That would leave a model whose newest version has the same layout. The stores make its deltas, so nobody knows the size of an unread extent, and counting it as whole would refuse imports that fit.

## Test

`test_due_versions_stay_if_an_import_could_never_fit` in `python/tests/faults/test_yielding.py`, an expected failure. Restores share the code, and weren't run.

## Cost

None.
