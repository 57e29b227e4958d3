# An export or a load lost its version after an hour of silence

## Found by

A model, reading the documented limits against the promise that a version stays while a reader holds it.

## How it showed

It was by design. An export, a checkpoint's load or a stream without a spool that was cut off for an hour lost its version, and failed with `NotFound` when the link was back.

## Cause

[No time tells a lost host from one that is cut off](held-version-deleted-in-partition.md), and an hour was chosen for these holds. But their callers can't take another version instead, and a load has written part of this one.

## Fix

They hold as `store.hold` does, until they end or their holder is proven dead. Holds that an earlier release takes keep their hour.

A lease still yields after 30 s of silence to a publish that would otherwise be refused. Both ways have been run. With leases that don't yield, 16 reader hosts of which half vanish in every second sync
[stopped the trainer in the sixth wave](../holds-and-leases.md#checks). No rule can keep the version and free its room. A read that loses its lease takes another version or fails, and a caller that can't bear that has `hold` and `stage`.

## Test

`test_only_a_holders_own_death_ends_its_hold` has a stream in progress, whose silent hold must be one without an end. The export and the checkpoint's load have no test of their own.

## Cost

A host that vanishes in the middle of one of these keeps that version, and fails `status --check`, until somebody runs `reshard release`.
