# A `state_dict()` that has parted from its module is published or filled in silence

Open. One fix was tried and undone.

## Found by

An independent tester of the clients (a model).

## How it shows

With `model.state_dict()` as the target, the model is offloaded and loaded again. The next fetch returns version 2, and the model computes
with version 1. As the source, such a dict gives the old weights under each new number. So does a dict of copies, such as FSDP1's, with no
offloading. The dict's own tensors are right in each case, and so is the model if the module is passed.

## Cause

A state dict has other tensor objects than its module, on the same memory. Offloading gives the module's tensors new memory, and the dict
keeps the old. It has no reference to its module. Only a subscriber looks for copies, and only in its first call.

## Tried

- **Following the module.** The constructor sought the module by its tree and its memory, and each call replaced the entries whose tensors had moved.
  That [destroyed a moving average and corrupted the trainer](bug-following-overwrites-an-ema-dict.md), which is worse. It also missed
  [several kinds of dict](bug-state-dicts-that-still-dont-follow.md) and [vLLM's trainer](bug-vllm-state-dict-source-follows-too-late.md).
- **Refusing the second publish of unchanged copies**, from a hook or FSDP1. For hooks, it [refused a dict of live weights](bug-shared-memory-targets-falsely-refused.md).
  For FSDP1, by reading, it also refused a snapshot that is published again on purpose, as after a failed commit. Both went with the following.

## Rejected

- Following without changing the dict would still publish the raw weights in place of an average.
- Refusing every dict whose module has moved would refuse that average too.
- Calling `state_dict()` again may be a collective, which `publish` must not make.

A dict that a module has left behind looks the same as one that a module has borrowed and given back. They need opposite answers.

## Tests

Expected failures in `python/tests/torch_sync/test_kept_dicts.py`: `test_an_offloaded_trainer_publishes_its_new_weights`,
`test_an_offloaded_worker_gets_the_new_weights` and `test_a_trainer_under_fsdp1_publishes_its_new_weights`. Each passes with the module.
