# A full rack and a dead bucket stop the trainer

## Found by

An independent tester of the fixes to room (a model).

## How it showed

One rack had no room for the model, and versions that waited for a dead bucket filled the other. The publish got `Full`, where it used to commit.

## Cause

Those versions yield only to a publish that could be acknowledged.

## Fix

**Open.** Either the waiting versions go or the publish is refused. Letting them go [deleted acknowledged versions for one that never was](versions-yield-to-a-publish-that-fits-only-one-rack.md), so the refusal stays.

A model's leases and waiting versions yield together, and models yield in one order. So a silent lease stays too if waiting versions would go with or before it. Trying the leases alone would take a second question to the stores, and wasn't built.

## Test

`test_a_publish_commits_though_a_rack_is_full_and_a_bucket_is_dead` in `python/tests/faults/test_yielding.py`, an expected failure.

## Cost

None.

## Since then

Since 0.7 this refusal is the rule: [no publish takes the room of a version that waits for a bucket](../a-backlog-keeps-its-room.md), and `plan` counts that room. The expected failure is deleted.
