# A gathered Kimi K2.5 had names that its checkpoint lacks

## Found by

An independent tester of the last fixes to TRL's connector (a model).

## How it showed

With QLoRA, each vision block had `fc2` and `norm2` where the checkpoint has `fc1` and `norm1`. Before [the walk converted its own groups](trl-gathers-joined-weights-apart.md), that sync was refused.

## Cause

transformers shifts such names only once it has seen the first of them. The walk converts a few tensors at a time, and each call begins anew.

## Fix

Those conversions are told that the first name has been seen. That guard is for checkpoints that are converted already, and a model always has the name.

## Test

`test_names_that_saving_shifts_together_are_gathered_as_the_checkpoints` in `python/tests/stacks/test_trl.py`.

## Cost

None.
