# A vLLM trainer's `store_as` got names that it didn't know

## Found by

An independent tester of the PyTorch and vLLM fixes (a model).

## How it showed

A function kept Qwen2.5-VL's norms in f32, by their names in `named_parameters()`. The server got 1.0 for the trainer's 1.001. A model whose config
had a value that JSON can't hold, or no `generation_config`, failed every send.

## Cause

[An earlier fix](vllm-module-source-has-other-names.md) gave the publisher `names="checkpoint"` on the caller's behalf. That also changes which
names `store_as` gets, and publishes the config.

## Fix

When the engine chooses the checkpoint's names itself, it asks `store_as` about the module's tensors that each is made of, and publishes no config.
If several are saved as one tensor and get different answers, that is stored as f32. A caller who gives `names` gets what a `Publisher` does.

## Rejected

Keeping the module's names whenever `store_as` is a function would have vLLM refuse such a caller's Mixtral again.

## Test

`test_store_as_is_given_the_modules_names` and `test_a_config_that_cannot_be_saved_is_no_obstacle`, in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

A version has config files only if the caller gives `names="checkpoint"`.
