# Saving several models exhausted the stores' memory

## Found by

A tester of the stores (a model) as a lead, and a tester of the core (a model) on real processes.

## How it showed

Seven models of 520 MiB fell due together. With `--store-memory 128MiB` the stores peaked at 864 and 943 MiB, against 277 with one pass at a time. Under a cap of 640 MiB both aborted.

## Cause

Each model's pass proved four chains at a time, and only the 128 reading threads bounded them all. A proof has all of its chain's deltas, and a new base in two forms if one is due.

## Fix

All proofs of a store share one budget in bytes: 384 MiB, or `--store-memory` if that is less. A proof takes all that it needs at once, in the order of asking, and its thread keeps that until it ends. It waits for no other part of the budget meanwhile, and one that needs more than there is runs alone. So no limit can deadlock.

| Option | Why not |
|---|---|
| Four chains at a time for the whole store | Many small models would read one after another, and mostly wait for the disk. |
| Take the bytes from `--store-memory` itself | Copies with no file can fill that, and only saving lets their versions go. |

## Test

`a_pass_waits_for_the_memory_that_other_models_proofs_have_and_needs_no_more_than_there_is` in `crates/store/src/chain_tests/passes.rs`.

## Cost

A store with under 384 MiB of memory proves fewer large chains at a time.
