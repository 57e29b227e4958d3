# A worker computed with another prompt-learning adapter

## Found by

An independent tester of the connectors' fixes (a model).

## How it showed

Both sides had two prefix-tuning or prompt-tuning adapters, and different ones active. A strict fetch succeeded, and the logits differed by 1.5.

## Cause

Only adapted layers were asked which adapters are active, and these kinds have none.

## Fix

A `PeftModel` that has prompt encoders is asked too.

## Test

`test_so_is_one_with_another_prompt_learning_adapter`, in `python/tests/torch_sync/test_adapter_bases.py`.

## Cost

None.
