# A direct reload kept a head's bias that later versions lacked, and a layerwise one missed a bias that it never had

## Found by

An independent tester of the clients and connectors (a model), before any release had the fix that it completes.

## How it showed

A Llama ran with `--model-impl transformers`, and one version had `lm_head.bias`.

- With direct reload, later versions without one were taken, and served with that bias. Log-probabilities were off by over 2.
- With layerwise reload, if that version was refused, so was every right one until the server was started again.

## Cause

[The earlier fix](vllm-keeps-a-foreign-heads-bias.md) marked a head only when the adapter itself added the bias, which it does only for a layerwise reload, and before the version is known to fit.

## Fix

In both modes, a bias that a version brings is on trial until a load has succeeded. After that, a version without one is refused. Before, such a version takes the bias away again. That changes no answer, since the bias is still zero, or the replica holds no version.

## Test

`test_a_heads_bias_from_one_version_is_not_served_with_the_next` and `test_a_heads_bias_that_was_never_served_is_not_missed`, in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

A server that has loaded such a bias must be started again to drop it, now in either mode.
