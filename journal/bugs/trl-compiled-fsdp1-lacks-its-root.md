# With FSDP1 and `torch_compile`, a version lacked the root's parameters

## Found by

An independent tester of the last fixes to TRL's connector (a model), with a real trainer on two ranks.

## How it showed

`train()` saved a version without the embedding and the last norm.

## Cause

[The walk gets the trainer's wrapper](trl-gathers-fsdp1-without-its-root.md) only if that is FSDP's, and `torch.compile` had put its own around it.

## Fix

The sync looks inside that wrapper.

## Test

`test_fsdp1_is_gathered_whole_before_its_first_forward_pass` in `python/tests/stacks/test_trl.py`.

## Cost

None.
