# Two bits in one chunk lost four versions

## Found by

The documents admitted it.

## How it showed

Each copy of a base had one wrong bit, 512 KiB apart. Every byte was right on one store.

## Cause

Repair took whole chunks of 1 MiB, and neither store had that chunk right.

## Fix

[Parity](../parity.md) mends that on each store alone. But files of earlier releases have none until a delta comes on top,
and damage may exceed it. So a chunk that no store has right is now joined from two damaged files, as a delta is, and
proved by its checksum.

## What else was tried or weighed

The scrub could write every old file again with parity. That would grow an upgraded store by 3.3% at once, on a disk
that may have no room for it.

## Test

The last two rows of `SURVIVABLE` in `two_copies_that_are_damaged_in_different_places_mend_each_other`, in
`crates/cli/tests/scenarios/damage.rs`.

## Cost

One more request between stores. Without blocks' checksums, at most 10 places that differ are tried.
