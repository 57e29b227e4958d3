# `status --check` passes on damage that nobody has read

## Found by

An independent tester of the core's fixes (a model), with [a revert and a pin that did the same](revert-is-acknowledged-on-a-flipped-copy.md).

## How it showed

One copy of a version was damaged without any sign in its file's size or times. `status --check` passed, the other store was lost, and the version went with it.

## Cause

The check reports what the stores know. Such damage shows only to a read, and the scrub may come hours later.

## Fix

None. The check could have every version read back, as a pin has one. But probes and scripts call it every few seconds, and each call would then read every disk through.
Before a planned loss, pinning a version again under the same name reads that version back and mends it.

## Test

`test_the_check_fails_while_copies_are_damaged` in `python/tests/faults/test_lost_versions.py`, an expected failure.

## Cost

None.
