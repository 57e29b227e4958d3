# A `state_dict()` that has parted from its module is published or filled in silence

Fixed for a module that is offloaded or moved after its dict was passed. [Several cases](#still-open) are open. An earlier fix was undone.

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
  That [destroyed a moving average and corrupted the trainer](following-overwrites-an-ema-dict.md), which is worse. It also missed
  [several kinds of dict](state-dicts-that-still-dont-follow.md) and [vLLM's trainer](vllm-state-dict-source-follows-too-late.md).
- **Refusing the second publish of unchanged copies**, from a hook or FSDP1. For hooks, it [refused a dict of live weights](shared-memory-targets-falsely-refused.md).
  For FSDP1, by reading, it also refused a snapshot that is published again on purpose, as after a failed commit. Both went with the following.

## Fix

The call is refused, since the caller may mean the module's weights or the dict's. The dict is never changed.

We had believed that a dict which a module has left behind looks the same as one that it has borrowed and given back. It doesn't.
`state_dict()` detaches, so each entry shares autograd's version counter with its tensor, and setting `data` neither begins nor ends that.
When a dict with `_metadata` is first passed, `_parting.py` notes each module's tensor that has both an entry's counter and its memory.
A later call is refused if those tensors all have other memory. A buffer counts even if it was replaced, as `to()` does.

- A source passes while its bits equal the module's, so the caller may refresh it. `stage` passes, since it writes nothing.
- Of a target, only the entries that the version fills count. An entry passes while another module has taken its memory.
- With `keep_vars=True` the parameters are the module's own. Such a source is refused once a replaced buffer has other values, if it has any parameter.
- Clones, borrowed tensors, `dict(state)`, a new dict for each call and a dict whose module is gone aren't watched.
- The notes belong to the dict, or the new `Publisher` that follows the refusal would take it for a snapshot. vLLM's trainer makes them in `trainer_init`.

## Still open

Each looks like a correct program, which a refusal would break.

| Case | Its correct twin |
|---|---|
| The module's parameters are replaced by other objects, as with `assign=True`. | The module had borrowed an average with `assign=True`, and gives it back. |
| They are [swapped in place](parting-misses-swapped-parameters.md), as `to()` does if torch is set to. | The same, under that setting. |
| The module swaps its `data` with another module, and the weights that it got are meant. | An average is published while it is swapped with its model. |
| A target is from `keep_vars=True`, and `to()` replaces its buffers. | Its buffers are constants, such as masks. |
| A source from `keep_vars=True` has no parameter, and its buffers are replaced. | A module had borrowed those buffers with `assign=True`, and gives them back. |
| The dict had parted before it was first passed. | A loaded checkpoint was assigned to a model, which then moved. |
| The dict has copies, from FSDP1 or a hook. | A reference model's snapshot is published again. |

A module that moves to another part of the same flat buffer is missed too, since whole storages are compared. Comparing offsets wasn't tried.
A hook may show any view of a tensor, so it could refuse correct dicts.

## Rejected

- Following without changing the dict would still publish the raw weights in place of an average.
- Refusing every dict whose module has moved would refuse that average too.
- Calling `state_dict()` again may be a collective, which `publish` must not make.
- Raising one tensor's version to see whether another's rises could fail a backward pass on another thread. The counter's address is read instead.
- Weak references to the parameters would make `to()` fail for DTensors.

## Tests

In `python/tests/torch_sync/test_kept_dicts.py`, `test_a_source_that_has_parted_is_refused_once_its_values_are_old`,
`test_a_target_that_has_parted_is_refused_and_left_alone` and `test_dicts_under_fsdp2_outlast_forward_passes_but_not_a_move` failed before,
as did `test_a_source_with_keep_vars_is_refused_once_its_buffers_are_old`.
The first two replace expected failures which wanted the dict to follow its module. Each open case has an expected failure there.

## Cost

A program that moves its module, fetches into the old `state_dict()` and loads that itself must pass `dict(state)`. So must one that publishes
such a dict as a snapshot. The first use of a `state_dict()` searches the process's objects once, and each call on a kept one looks at each
entry once more. Modules and other dicts pay nothing. The check [refused some correct programs](parting-refuses-correct-dicts.md), and one in inference mode still is.

For a kept dict of 2,000 tensors, a call takes two to three times the CPU time. These are milliseconds:

| Call | Tester, before the check | Tester, with it | No check, loaded machine | First check, loaded | Present check, loaded |
|---|---|---|---|---|---|
| `publish` | 11 | 35 | 29 | 74 | 70 |
| `fetch` | 19 | 46 | 50 | 100 | 86 |
| `apply` | 18 | 43 | 51 | 101 | 91 |

The last three columns are medians of `time.process_time()` over 21 calls, for 1,000 `Linear(4, 4)` layers and a local cluster, on 32 cores with a load
average over 100. Compare them only with each other.

## How it ended

[A dict means its own tensors](../dicts-and-modules.md), and what `state_dict()` returned is refused when it is passed. The check described here is deleted,
and no case is open. `test_what_state_dict_returned_is_refused` in `python/tests/torch_sync/test_kept_dicts.py` asserts the rule.
