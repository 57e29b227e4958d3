# Correct programs whose tensors share memory were refused

Each raised `InvalidArgument`, and none gave a wrong answer. No release had them.

## Found by

An independent tester of the PyTorch client (a model). All four came with fixes for other bugs.

## How it showed, why, and the fix

| Case | Cause | Fix |
|---|---|---|
| A module has a state dict hook, and the caller drops a head from its dict and adds a constant. The second publish was refused. | The constant was taken for a copy of the missing weights. | That refusal [was undone](state-dict-outlives-its-module.md). |
| The target is `actor.state_dict()`, and the actor and a critic with load code lie in one flat buffer. | The [search for the dict's module](dict-of-two-modules-runs-no-hook.md) counted storages and not views, so the two tied. | A tie goes to the module with most of the dict's views. |
| The target is the `state_dict()` of a `Sequential` with load code, and `model[:]` is alive. | The slice has the same children, yet counted as a rival. | Modules with the same children, and no tensors or load code of their own, count as one. |
| `torch.from_dlpack(t)` is published again after `torch._lazy_clone(t)`. | The check for moved memory caused the move, since a storage's `data_ptr()` makes the deferred copy. | For a source, the address is read from the storage's own field. |

Two refusals stay, since they have no right answer. A `Sequential` with a hook of its own differs from its slice, and either could have given the dict.
A fetch into memory that a lazy clone shares would change the clone.

## Tests

In `python/tests/torch_sync/test_kept_dicts.py`, these failed before: `test_a_filtered_dict_of_a_module_with_a_hook_is_published_again`,
`test_a_dict_is_filled_beside_a_relative_of_its_module` and `test_a_tensor_from_dlpack_is_published_after_a_lazy_clone_of_its_original`.
`test_a_slice_is_a_rival_of_a_module_that_has_a_hook_of_its_own` and `test_a_fetch_never_writes_to_a_lazy_clone` keep the two refusals.

## Cost

None.
