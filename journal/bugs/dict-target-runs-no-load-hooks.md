# A dict target runs no load hooks (open)

## Found by

The developer (a model) who [made a fetch run them for modules](../loading-modules.md).

## How it showed

A fetch into `dict(module.named_parameters())` fills the weights, and leaves what a load hook derives from them as it was.

## Cause

A tensor has no link to its module.

## Fix

None. Finding the module through the garbage collector was built, and [deleted for its wrong guesses](../dicts-and-modules.md). Even a module that is found doesn't say whether
the caller wants its hooks, since a dict is also the way to fill tensors without them. The result of `state_dict()` can be recognised, and is refused.

No rule can be right. Let two modules share their parameters, and let only one have a load hook. Both give the same dict, with the same objects in it, so a fetch does the same for both.
Yet the hook must run for one, and must not for the other. Refusing every dict of parameters would end the many programs that have no hook.

## Test

`test_a_dict_of_a_modules_tensors_runs_its_load_hooks_or_is_refused` in `python/tests/torch_sync/test_open_edges.py` is expected to fail.

## Cost

None.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.
