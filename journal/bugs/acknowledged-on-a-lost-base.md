# A delta was acknowledged on a base that had been deleted

## Found by

An independent tester of release 0.3.0 (a model).

## How it showed

One store's bases were deleted under it. Later versions were acknowledged, and the loss of the other store took them.

## Cause

A store confirmed a delta from its index, which still listed the base. A writer's repeated put was answered from the
index in the same way.

## Fix

A store asks the file system about every file of a chain when a delta is offered, when a put is repeated, before it
confirms, and every 5 s. A file whose length, inode, time, mode or owner has changed is read back. [Parity](../parity.md)
has the options.

## What else was tried or weighed

The first fix left the repeated put out. The leader's confirmation would have caught that case, but the writer had been
told that the store had the extent.

## Test

`no_version_is_acknowledged_on_a_file_that_is_gone_or_was_written_to`, in `crates/cli/tests/scenarios/chain_damage.rs`,
and `a_repeated_put_is_not_acknowledged_once_its_file_is_gone`, in `crates/store/src/file_tests.rs`. The simulation
deletes files under running stores, and catches the mutant `chain-confirms-on-a-lost-file`.

## Cost

Two `stat` calls for each file of a chain, in each commit.
