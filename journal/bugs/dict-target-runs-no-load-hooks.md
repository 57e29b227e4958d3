# A dict target runs no load hooks

## Found by

The developer (a model) who [made a fetch run them for modules](../loading-modules.md).

## How it showed

A fetch into `dict(module.named_parameters())` fills the weights, and leaves what a load hook derives from them as it was.

## Cause

A tensor has no link to its module.

## Fix

A new `Subscriber` refuses a dict that has a parameter of any live module with load hooks or methods other than torch's own. Whoever doesn't need that code gives the parameters' `detach()`.

Finding the module through the garbage collector and *running* its hooks was built first, and [deleted for its wrong guesses](../dicts-and-modules.md): two modules may share their parameters while only one has a hook.
A refusal needs no guess, since it asks only whether any such module holds the very same `Parameter`. Refusing every dict of parameters would have ended the many programs that have no hook.

Detached tensors still have no link to their module, and the collector hides modules that are older than a `gc.freeze()`. Those stay in the [fault model](../../docs/guarantees.md#the-fault-model).

## Test

`test_a_dict_of_parameters_is_refused_if_their_module_has_loading_code` in `python/tests/torch_sync/test_open_edges.py`.

## Cost

One walk over the collector's objects when a subscriber is made on a dict of parameters. A program whose module has a harmless hook must add `detach()`.
