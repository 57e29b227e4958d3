# Ranks that shared their weights added each step twice

## Found by

An independent tester of release 0.3.0 (a model).

## How it showed

Two ranks of a replica shared a module with `share_memory()`, and fetched together. Both calls returned, and the weights
were wrong.

## Cause

A patch adds steps. Each rank checked the arrays, found the old version, and then added.

## Fix

Where the kernel says that memory is shared, a piece is copied, checked and patched in private, and its values are
written back. Writing values twice does no harm. [Adding each step once](../shared-memory.md) has the other options.

## Test

`ranks_that_share_memory_and_vote_add_each_step_once` and `readers_that_share_memory_and_race_are_exact` in
`crates/cli/tests/scenarios/patching/sharing.rs`, and the mutant `reader-adds-steps-in-shared-memory`.

## Cost

Two more copies of each changed piece, in shared memory only, and a look at the process's mappings in each apply.
