# A write trusted a check that another write had overtaken

## Found by

An independent tester of release 0.3.0 (a model).

## How it showed

A call was made again while the first still ran, as after `asyncio.wait_for`. Both woke for one version, and its steps
were added twice.

## Cause

Nothing kept other writes out between the sum that allows a patch and the patch.

## Fix

Reads of one process take turns at any addresses that meet. A check leaves a watch, and a write whose watch was tripped
sums again. See [Adding each step once](../shared-memory.md).

## Tried and rejected

Always summing again at the write, which adds about 40% to every `Subscriber`'s pause.

## Test

`a_check_that_another_read_has_overtaken_writes_nothing` in `crates/cli/tests/scenarios/patching/sharing.rs`, and
`test_calls_that_wake_for_the_same_version_take_turns`.

## Cost

One lock for each read.
