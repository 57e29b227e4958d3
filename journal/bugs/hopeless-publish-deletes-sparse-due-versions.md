# A hopeless publish or repair deleted another team's unarchived versions

## Found by

An independent tester of the core (a model).

## How it showed

A publish of 2 x 130 MB, on stores of 192 MB in all, deleted seven sparse versions that waited for a bucket. That freed under 2 MB. A repair of 25 MB onto a store of 10 MB did the same.
By the same cause, live leases on three sparse versions kept a hopeless publish from its `Full` for two minutes (`sparse_leases_delay_full`).

## Cause

[The bound on what yields](../yielding-room.md) counted twice the whole size for each delta, though they share a base, and could exceed the disk. Repair took one delta for its need, though the store lacked the chain.

## Fix

A version that follows a counted one adds twice its own files and a sixteenth of a base. No store gets more room than its disk has. A store without the chain must have room for its base.

## Test

`versions_that_share_a_base_free_it_only_once` in `crates/proto/tests/proto/room.rs`.

## Cost

None. The bound is still loose for versions that aren't consecutive, so a publish that would fit on empty disks can make those yield in vain.
