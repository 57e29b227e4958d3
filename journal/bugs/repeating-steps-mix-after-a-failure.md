# Ranks whose steps begin again were levelled an epoch apart

## Found by

An independent tester of the clients (a model).

## How it showed

Two ranks ran the manual's loop for recovery, with `step` from 0 to 9 in each epoch. After one failed publish, one reopened at 9 and the other at the next epoch's 0. All 21 later versions were half of one epoch and half of the next.

## Cause

The rank with the lower step skips until it is level. Here that rank was ahead, and skipped to the next epoch's 9. From then on the steps were equal, so the leader's comparison passed.

## Fix

A rank remembers, from one writer to the next, the step at which all were last level, and the highest that it has given since. If its step has fallen, and the other's is not below that level, it doesn't skip. The publish fails, all reopen, and once both are in the new epoch they are levelled as usual.

It can't simply have the other rank skip: the same numbers come from a rank that went back to a checkpoint while another went on. I first planned to count each rank's falls and order ranks by that. Going back to a checkpoint one step apart gives them different counts for good, and no message resets the counts on all ranks at once.

A restarted rank remembers nothing, so its `step` must be unique. The manual says so.

## Test

`test_ranks_that_reopen_in_two_epochs_pair_no_steps_of_both` in `python/tests/test_recovery.py`, and a table of cases in `crates/proto/src/rejoin.rs`.

## Cost

Such a failure costs a few more steps. Ranks that retry their steps across the turn of an epoch get errors until they agree on one. [Very short epochs](short-epochs-still-mix.md) end the run.
