# A kept `state_dict()` isn't refused once its module's parameters are swapped

Open. It is a case of [a state dict that outlives its module](state-dict-outlives-its-module.md).

## Found by

An independent tester of the PyTorch layer (a model).

## How it shows

After `torch.__future__.set_swap_module_params_on_conversion(True)`, the module is moved with `to()`. Its kept `state_dict()` then publishes
old weights, or is filled without the module, with no error. Offloading with `torch.utils.swap_tensors` does the same. Pass the module.

DTensors are still refused, and so is a dict whose buffers `to()` has replaced (as a source, once their values differ).

## Cause

A swap keeps the parameter's Python object, but gives it another version counter. The check takes that for a borrowed tensor that was given back.

## Tried

Knowing a plain parameter by its object, as a DTensor is known, catches the case. But it refuses a correct program, since under the same setting
`load_state_dict(average, assign=True)` swaps too. While the module has the average, each parameter shares an entry's counter and memory.
Once it has its own weights back, the same object has neither. Those are exactly the states before and after `to()`, so no check can
tell the two apart, and the correct program is the one that is kept working.

## Test

In `python/tests/torch_sync/test_kept_dicts.py`, `test_a_trainer_whose_parameters_are_swapped_publishes_no_old_weights` is the expected
failure. `test_so_does_a_worker_that_swaps_what_it_is_assigned` is the correct program.

## Cost

None.

## How it ended

[A dict means its own tensors](../dicts-and-modules.md), and what `state_dict()` returned is refused when it is passed. The check described here is deleted,
and no case is open. `test_what_state_dict_returned_is_refused` in `python/tests/torch_sync/test_kept_dicts.py` asserts the rule.
