# Compacted copies didn't mend each other

## Found by

A tester of the stores (a model).

## How it showed

After plain sparse training, an extent's two bases each got 64 KiB of damage, 512 KiB apart. Every block was right in one copy, and the pinned version was lost.

## Cause

Each store chose its new base from what it had listed at that moment. Blocks are joined only between files of one state.

## Fix

The holders [choose alike, and follow each other](../equal-bases.md) where they haven't.

## Test

`crates/store/src/chain_tests/twins.rs`, `a_pass_writes_the_same_base_however_many_later_versions_have_come` beside it, and `what_a_holder_says_of_its_base_reaches_the_other_holder_once` in `crates/leader/tests/leader/upkeep.rs`.

## Cost

A new base may have up to four more deltas on it, or as many as were published during its pass. A store that follows writes one more base.
