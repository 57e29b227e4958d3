# A woken trainer saved over a later trainer's checkpoint

## Found by

The developer (a model) who made the rule for [replaced launches](../replaced-launches.md), while looking for the same mistake elsewhere.

## How it showed

Two connections saved under the id `last` in the order old, new, old. `last` then named the old trainer's state, from which the next start would resume.

## Cause

Each save was a launch of its own, and a new launch always takes the model over.

## Fix

A store remembers the first launch of its last writer of each model, and a save continues that. The ranks settle which in their vote. A pickled or forked writer takes it along.

torch's saving process writes it to shared memory as soon as its writer has opened. The save's result would have been a simpler way back, but a trainer that is paused in its first save gets no result.

A trainer's [first save](first-save-of-a-woken-trainer.md) has a rule of its own.

## Test

`test_a_replaced_trainers_save_does_not_become_the_last_checkpoint` in `python/tests/torch_sync/test_replaced.py`, and `test_overlapping_saves_in_torchs_saving_process` in `test_checkpoint_saves.py`.

## Cost

Two programs that save one model in turn must connect anew for each turn.
