# A full rack and a silent lease stop the trainer

## Found by

An independent tester of the fixes to room (a model).

## How it showed

One rack had no room for the model, and the other needed the room that a paused worker's lease kept. The publish got `Full`, where it used to commit.

## Cause

[An earlier fix](versions-yield-to-a-publish-that-fits-only-one-rack.md) let nothing yield to a publish that couldn't be acknowledged. It was meant for versions that wait for a bucket, but it kept leases too.

## Fix

`is_worth` in `crates/proto/src/leader/room.rs` asks for the acknowledgement only if such versions would go. Leases alone yield to a publish that could commit. [The case with a bucket](full-rack-and-a-dead-bucket-stop-the-trainer.md) is open.

## Test

`test_a_silent_lease_yields_to_a_publish_that_fits_only_one_rack` in `python/tests/faults/test_yielding.py`.

## Cost

A silent lease may end for a version that is never acknowledged.
