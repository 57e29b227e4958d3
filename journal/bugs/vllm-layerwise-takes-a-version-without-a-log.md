# A layerwise update took a version without a parameter that vLLM renames

## Found by

An independent tester of the clients (a model).

## How it showed

A version of a Falcon-H1 lacked one layer's `A_log`. The update succeeded, and that layer's `A` was all zeros. Granite's hybrid did the
same, and so did Gemma 3n without `correct_output_scale`.

## Cause

[The check](vllm-layerwise-takes-half-a-layer.md) listed what is needed: weights, and parameters whose name in vLLM is also one in the
checkpoint, unless it has "scale" in it. Every other parameter could be left out.

## Fix

The rule is turned round, and no longer goes by names: a reload must have written every parameter. The one exception is a quantised layer,
which computes some of its own, and keeps the earlier rule. The check of a direct reload after a dummy start uses the same rule, where it
used to excuse all but the weights of a quantised model.

A sweep then left out each kind of tensor in turn, in both modes, for some 30 families of small models. It found one more: Ernie 4.5's router
bias, a parameter of which a layerwise reload keeps no record. For those, the loader's own list of what it has loaded is checked.

## Rejected

Asking for each of the checkpoint's tensors of a layer would refuse before the model changes. But checkpoints have tensors that no trainer has, and
trainers have other names for experts, so it would refuse good versions. Counting elements [fails on padding](vllm-loads-a-version-that-does-not-fit.md).

## Test

`test_a_layerwise_update_needs_a_parameter_that_vllm_renames`, in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

A layerwise reload can't be taken back, so the replica is unready after this refusal until an update succeeds.
