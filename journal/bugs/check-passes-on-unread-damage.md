# `status --check` passes on damage that nobody has read

## Found by

An independent tester of the core's fixes (a model), with [a revert and a pin that did the same](revert-is-acknowledged-on-a-flipped-copy.md).

## How it showed

One copy of a version was damaged without any sign in its file's size or times. `status --check` passed, the other store was lost, and the version went with it.

## Cause

The check reports what the stores know. Such damage shows only to a read, and the scrub may come hours later.

## Fix

Open. An attempt had the check, once all else was healthy, ask for [a pin's read-back](../claims-on-pins.md) of every saved version. The test then passed. It was measured in a debug build on a busy machine, with two stores and 20 pinned sparse versions of 64 MiB:

| | Seconds for each check | MiB that one store read, of the 113 on its disk |
|---|---|---|
| Without the read-back | 0.2 | 0 |
| With it | 4.6 | 1,557 |

Each version is read with all that it rests on, and again in every call. At that rate a store with 1 TB, read at 200 MB/s, would take 19 hours. Even one pass over each file would take 83 minutes. The manual's procedures wait for this check between their steps, and
would time out on a sound cluster. Readers' credentials, which may run the check, may not ask for a read-back either. So the attempt was undone.

Counting a recent read is what the scrub does already, and leaves the same gap. A check that resumed one pass over the files across its calls would take those 83 minutes for each step, and couldn't close the gap either: damage that comes just after a file's read changes no answer of any store. So no check can rule this out, and a planned loss should go through `drain`, which copies first.

Before a planned loss, pinning a version again under the same name reads that version back and mends it.

## Test

`test_the_check_fails_while_copies_are_damaged` in `python/tests/faults/test_lost_versions.py`, an expected failure.

## Cost

None.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.

The manual no longer uses the check as the gate before a disk is taken away: that is `drain`. A drain now also has each holder that stays read its copy back before the extent moves, while the drained store can still mend it.
That reads each of those files once, and only for the drained store's extents. `test_a_drain_mends_unread_damage_in_the_copies_that_it_leaves` shows it.
