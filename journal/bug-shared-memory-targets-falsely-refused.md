# Correct programs whose tensors share memory are refused

One of four cases is fixed. Each raises `InvalidArgument`, and none gives a wrong answer.

## Found by

An independent tester of the PyTorch client (a model). All four came with fixes for other bugs.

## How it shows, and why

| Case | Cause | State |
|---|---|---|
| A module has a state dict hook, and the caller drops a head from its dict and adds a constant. The second publish was refused. | The constant was taken for a copy of the missing weights. | Fixed: that refusal [was undone](bug-state-dict-outlives-its-module.md). |
| The target is `actor.state_dict()`, and the actor and a critic with load code lie in one flat buffer. | The [search for the dict's module](bug-dict-of-two-modules-runs-no-hook.md) counts storages and not views, so the two tie. | Open |
| The target is the `state_dict()` of a `Sequential` with load code, and `model[:]` is alive. | The slice has the same children, yet counts as a rival. | Open |
| `torch.from_dlpack(t)` is published again after `torch._lazy_clone(t)`. | Probably the check for moved memory causes the move: `data_ptr()` makes the deferred copy. This isn't confirmed. | Open |

No fix was tried for the open cases. Their refusals stay, since without them the wrong module's hooks could run, or freed memory be published.
Passing the module, or the original tensor, avoids them.

## Tests

In `python/tests/torch_sync/test_kept_dicts.py`, `test_a_filtered_dict_of_a_module_with_a_hook_is_published_again` failed before the fix.
`test_a_dict_is_filled_beside_a_relative_of_its_module` and `test_a_tensor_from_dlpack_is_published_after_a_lazy_clone_of_its_original` have the expected failures.
