# `load` vouched for what another process had written

## Found by

An independent tester of the reader (a model), before the release.

## How it showed

A reader cast a version into a mapped file with `load`, and another mapping wrote an element meanwhile. `reader.version` then named the version, although it [must be `None`](killed-reader-leaves-shared-arrays-mixed.md).

## Cause

Shards that cast or overlap have no sums, and are recognised by a checksum. `load` took that from the arrays at its end, so it included every other write since the load began.

## Fix

`load` no longer learns from shared arrays what they should hold. The checksum needs a whole private copy, so such a reader fetches, as one with a mirror does. Shards with sums were right, since those come from the pulled bytes.

## Test

`test_shared_arrays_that_another_writes_during_a_load_have_no_version` in `python/tests/test_loading.py`.
