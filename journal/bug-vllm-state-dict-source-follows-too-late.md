# vLLM serves the first weights if the trainer's source is the `state_dict()` of an offloaded model

Open, as part of [a state dict that outlives its module](bug-state-dict-outlives-its-module.md).

## Found by

An independent tester of the PyTorch client (a model), on a real `vllm serve`.

## How it showed

`trainer_init` got `model.state_dict()`, and the model was offloaded before the first send. Later sends succeeded with the trainer's weight at 2
and 3, and the server stayed at 0.99.

## Cause

The trainer makes its publisher at the first send. The dict shared no memory with the module by then, so the older bug's fix took it for a snapshot.

## What was done

Following from `trainer_init` on wasn't tried, since following [proved unsafe](bug-following-overwrites-an-ema-dict.md) and was undone. An offload
after the first send now has the same effect. The module, or a `ModuleSource`, is read anew at each send.

## Test

`test_an_offloaded_trainer_publishes_its_new_weights` in `python/tests/torch_sync/test_kept_dicts.py` is the expected failure for the publisher
that the trainer uses. There is none through vLLM.
