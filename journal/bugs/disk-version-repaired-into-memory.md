# A version on disk got its second copy in memory

## Found by

An independent tester of the unreleased 0.4.0 (a model).

## How it showed

A model switched to memory durability, and a store was restored from a backup. A pinned earlier version then had one
copy on a disk for good, and the check passed.

## Cause

A store that fetches a chain for a version in memory keeps the ancestors in memory too, and lists them. An inventory
didn't say how durable a copy was.

## Fix

It does now. The leader takes a copy in memory for a damaged one if its version asks for a disk, and the repair that
follows writes it.

## What else was tried or weighed

The store could write all ancestors to its disk, but it may have no room, and it doesn't know what their versions ask
for.

## Test

`a_copy_in_memory_of_a_version_that_asks_for_a_disk_is_repaired`, in `crates/proto/tests/proto/repairs.rs`.

## Cost

Inventories list the extents that are only in memory twice.
