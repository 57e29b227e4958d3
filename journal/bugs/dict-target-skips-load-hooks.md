# A `state_dict()` as the target ran no load hook

## Found by

The documents admitted it, and an independent tester (a model) wrote a script for it.

## How it showed

A module derived a packed weight in a load hook. With `model.state_dict()` as the target, the fetch succeeded and the
module computed with the old packed weight.

## Cause

A dict has no reference to its module.

## Fix

The subscriber finds the module: the one that has the submodules in the dict's `_metadata`, and some of its memory. If
that has load code of its own, it is given its new state through `load_state_dict` after the write. At first that was its whole state,
which was [a mistake](fetch-changes-weights-outside-its-target.md).

Refusing such dicts would have ended the many programs whose modules have no hooks. Running the hooks of any module that
shares the memory would reach into engines that build their dicts by hand so as to keep control.

The search lists all of Python's objects. Its first form used `itertools.tee`, whose buffers were in that list and so
kept every object alive until the next collection; the test of orphaned copies failed on it. Modules that `gc.freeze()`
has hidden took [another fix](kept-state-dict-gets-old-values.md).

## Test

`test_a_state_dict_as_the_target_runs_its_modules_load_hooks`, in `python/tests/torch_sync/test_computing.py`.

## Cost

One search for each subscriber, which holds the GIL: 0.13 s with transformers imported. A module with load code takes
one more copy of its state during `apply`.
