# A version that waits for a rack is never called lost

## Found by

An independent tester of the core (a model).

## How it showed

One of two racks was down, versions committed in the other, and that one then lost its disks. Reads said that the versions were lost, but `commit.wait()` timed out. Once retention had deleted a version, its wait returned the number.
With `pin=`, the wait and `close` never ended.

## Cause

Such a version has been read back, so its state is `Saved`, and only its acknowledgement waits. The leader looked for losses only in its rounds of read-backs.

## Fix

The leader also looks at these versions once a second. An extent must be beyond repair, and still be so after each holder that hasn't been replaced has sent a newer inventory. `Lose` then takes every version of that publish that waits, reverts included.

Putting them back into the rounds was the first idea. But a store reads a version back only once, so it might pass one whose files had gone since.

The simulation's judge now checks against the disks that such a loss is true.

## Test

`test_a_version_that_waits_for_a_rack_is_lost_with_the_other_racks_disks` in `python/tests/faults/test_keeping.py`, and `a_loss_takes_the_versions_that_wait_for_a_rack_and_no_acknowledged_one` in `crates/proto/tests/proto/catalog/racks.rs`.

## Cost

One look at each waiting extent a second, only while a rack is away.
