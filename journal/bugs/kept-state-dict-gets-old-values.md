# A module whose `state_dict()` was the target kept old values

## Found by

An independent tester of the clients (a model) found the first case and the last two. The others were leads that a
reading of the code had left.

## How it showed

`fetch` or `apply` returned the version, and the module computed with other weights, or the call failed for no reason:

| Case | Cause | Fix |
|---|---|---|
| Extra state, or a key that a hook converts, stayed old. | The module was given a fresh state dict of its own, in which such keys are new copies of the old values. | For a key that the module shows as a copy, it gets the target's tensor. |
| No load hook ran after `gc.freeze()`, which vLLM calls. | `gc.get_objects()` leaves frozen objects out. | If no other module fits, the native module walks the collector's list of frozen objects. |
| No load hook ran for `torch.compile(module).state_dict()`. | The wrapper had gone, and the module inside has other paths. | The search also tries the paths without wrappers, and remembers each layer. |
| A target that was tied between `stage` and `apply` took two values for one tensor. | Only staging compared them. | `apply` compares them too, unless the same were compared already. |
| `apply` blamed its version for the keys of one that was staged later. | The keys were those that were matched last. | `apply` matches its own version again. |

A tester of the fix (a model) found two more. [The wrong one of two models was loaded](kept-dict-finds-wrong-module.md). And a
module with a hook only for saving wasn't given its copies (`test_a_module_that_only_saves_a_copy_is_given_it_too`).

## Tried and rejected

Thawing, searching and freezing again would also freeze all that the program has made since, whose cycles would never be
freed. On Python 3.15 and later, whose lists we haven't seen, the search thaws the objects and leaves them so.

A dict that shares no memory with any module can't be told from a deep copy, so it is only filled.

## Test

In `python/tests/torch_sync/test_computing.py`: `test_a_module_is_given_the_filled_copies_of_its_state_dict`,
`test_load_hooks_run_for_a_module_that_the_collector_has_frozen`,
`test_load_hooks_run_for_the_state_dict_of_a_wrapper_that_has_gone`,
`test_a_target_that_is_tied_after_staging_takes_no_two_values` and `test_a_staged_version_is_not_judged_by_a_later_ones_keys`.

## Cost

One walk over the frozen objects for each subscriber that needs it.
