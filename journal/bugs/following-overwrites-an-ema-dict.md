# Following a module overwrote a dict of averaged weights, and then the trainer

## Found by

An independent tester of the PyTorch client (a model). No release had it.

## How it showed

A moving average was kept in `copy.deepcopy(model.state_dict())`. Its publisher was made while a module had borrowed those tensors, through
`p.data = ema[k]` or `load_state_dict(ema, assign=True)`. Once the module had its own weights back, the versions held 5, 3.75 and 2.8 in
place of 1, 3 and 4. The average was gone, and each update of it wrote into the trainer, whose weight fell from 5 to 2.1.

## Cause

The fix for [a state dict that outlives its module](state-dict-outlives-its-module.md) took any module with the dict's tree and memory for
its origin. When that module's tensors moved, it rebound the caller's entries to them. We had assumed that shared memory shows where a dict came from.

## Fix

That fix is undone, with its refusals. A dict stands for its own tensors, and reshard rebinds none of its entries.

## Rejected

Telling a deep copy from a real `state_dict()`. A copy keeps `_metadata`, and it wouldn't be enough: the real `state_dict()` of a second model
can be lent in the same way, and was overwritten too.

## Tests

In `python/tests/torch_sync/test_kept_dicts.py`: `test_an_average_that_a_module_had_borrowed_stays_the_callers` and
`test_a_target_that_a_module_had_borrowed_is_filled_alone`. Both failed before.

## Cost

The older bug came back, until a refusal replaced the following.
