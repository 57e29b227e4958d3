# Correct programs that keep a `state_dict()` were refused

Fixed, but for [a worker in inference mode](#still-open). None gave a wrong answer, and no release had them.

## Found by

An independent tester of the PyTorch layer (a model), who tried the [check for dicts that have parted](state-dict-outlives-its-module.md).
The cases with DTensors and with swapped buffers were found while fixing the others.

## How it showed, why, and the fix

| Case | Cause | Fix |
|---|---|---|
| The worker replaces a buffer that the version doesn't have. | Every entry of a target was checked. | Only those that the version fills are, so the check follows staging. |
| A worker in inference mode takes turns with two dicts, through `assign=True`. | No tensor has a version counter there, so a new parameter passed for the old. | It is known by its `__dict__`. |
| A worker with DTensors does the same. | They were known by `id`, which a later one could get. | The DTensor is held for as long as its module lives. |
| A worker does the same under `set_swap_module_params_on_conversion(True)`. | A buffer that was given back passed for one that `to()` had replaced. | The same object with another counter was swapped, and doesn't count. |
| An average's dict is published while it and the trainer have swapped their `data`. | The average has other memory, as after offloading. | Memory that another module has since taken isn't left behind. |
| An unrelated module keeps a tensor from inside `vmap`, or has its own use for the name `_buffers`. | The search of all modules raised. | These are passed over. |

The error now says first that `dict(state)` means the dict's own tensors. Passing the module would publish other weights, if those are meant.

## Still open

A module that was made in inference mode borrows a dict by setting `data`, the dict is first passed meanwhile, and the module gives it back.
The next call is refused. With no counters, this looks exactly like such a module's own `state_dict()` after offloading, which would leave a
worker on old weights. Pass `dict(state)`, or lend with `assign=True`.

## Tests

In `python/tests/torch_sync/test_kept_dicts.py`, these failed before:

- `test_an_entry_that_has_parted_matters_only_to_a_version_that_fills_it`
- `test_a_worker_in_inference_mode_takes_turns_with_two_dicts`, whose other case is the expected failure
- `test_so_does_a_worker_under_fsdp2` and `test_so_does_a_worker_that_swaps_what_it_is_assigned`
- `test_an_average_is_published_while_it_is_swapped_with_its_model`
- `test_an_odd_module_elsewhere_in_the_process_is_passed_over`

Holding DTensors at first hid a dict that only the subscriber keeps. `test_noting_where_a_dict_came_from_hides_no_orphans` shows that.

## Cost

Two wrong programs look like these correct ones, so they are no longer refused, and are [open](state-dict-outlives-its-module.md#still-open).
In one, a trainer swaps with another module and means the weights that it got. In the other, parameters are replaced in inference mode.
A buffer or DTensor that its module replaces may stay alive for as long as both the dict and the module do.

## How it ended

[A dict means its own tensors](../dicts-and-modules.md), and what `state_dict()` returned is refused when it is passed. The check described here is deleted,
and no case is open. `test_what_state_dict_returned_is_refused` in `python/tests/torch_sync/test_kept_dicts.py` asserts the rule.
