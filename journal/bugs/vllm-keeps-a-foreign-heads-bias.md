# vLLM went on serving a head's bias that later versions lacked

## Found by

An independent tester of a fix (a model), before any release had the bug.

## How it showed

A Llama on the back end for transformers took one version with `lm_head.bias`. Later versions without one were taken too, and served with that bias.

## Cause

[The added bias](vllm-dummy-layerwise-loses-the-heads-bias.md) is in no checkpoint, so no check missed it.

## Fix

Once a head has been given a bias, a version without one is refused. The same goes for a bias that the checkpoint has, which the tester saw a tied Phi keep. Zeroing it instead would change a serving model before the update is known to succeed. [A later fix](vllm-direct-keeps-a-foreign-heads-bias.md) covers direct reloads.

## Test

`test_a_heads_bias_from_one_version_is_not_served_with_the_next`, in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

Such a server must be started again to drop the bias.
