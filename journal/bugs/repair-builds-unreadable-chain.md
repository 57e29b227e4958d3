# Repair built a chain that was too long to read

## Found by

An independent tester who followed up other testers' leads (a model).

## How it showed

After two restarts, a drain and a death, a store had a chain of 133 deltas. The check passed, and a pinned version
couldn't be read after one more loss.

## Cause

Repair puts the missing deltas on top of whatever its target has, and only a writer's delta made a chain due for
compaction. The inventory followed a chain to any depth, and a read only through 128 states.

## Fix

A read follows a chain to any depth, since such chains are on disks already. A repair that leaves more than 64 deltas
makes the chain due for compaction.

## What else was tried or weighed

Compacting inside the repair would make the second copy wait for room that it doesn't need.

## Test

`a_chain_of_any_length_is_read_and_is_folded_after_a_repair`, in `crates/store/src/chain_tests.rs`.

## Cost

One more base is written after such a repair.
