# vLLM serves the first weights if the trainer's source is the `state_dict()` of an offloaded model

Fixed with [a state dict that outlives its module](state-dict-outlives-its-module.md).

## Found by

An independent tester of the PyTorch client (a model), on a real `vllm serve`.

## How it showed

`trainer_init` got `model.state_dict()`, and the model was offloaded before the first send. Later sends succeeded with the trainer's weight at 2
and 3, and the server stayed at 0.99.

## Cause

The trainer makes its publisher at the first send. The dict shared no memory with the module by then, so the older bug's fix took it for a snapshot.

## Fix

Following [proved unsafe](following-overwrites-an-ema-dict.md) and was undone. `trainer_init` now notes where the dict's tensors come from, and each
send is refused once they have parted and differ. The module, or a `ModuleSource`, is read anew at each send.

## Test

`test_a_state_dict_whose_module_is_offloaded_before_the_first_send_is_refused` in `python/tests/stacks/test_vllm_engine.py`.
