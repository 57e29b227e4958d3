# A force or a restore falls below numbers that no node remembers

## Found by

The documents admitted it.

## How it showed

A writer chose version 5000000000000. An earlier backup was restored onto new disks, and went on from 1032271593461.

## Cause

Nothing that is left depends on that number.

## Fix

None is possible: whichever number the restore picks, a writer may have chosen it. [What a folder remembers](restore-forgets-the-numbers-that-folders-saw.md) is used.

Waiting for every store would pass a number that only a stopped one knows, but a force mostly follows the loss of stores. Staying in one band and leaping by the clock alone would keep the order of forgotten
forces. But any force would then reuse the numbers of a job that counts over 1,000 a second. [More options](second-restore-reuses-numbers.md#what-else-was-weighed) were weighed before.

## Test

The expected failure `test_a_restore_onto_new_disks_passes_a_number_that_a_writer_chose`.

## Cost

None.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.
