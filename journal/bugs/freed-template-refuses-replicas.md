# A kept dict was refused once its module was freed, if two replicas shared its memory

## Found by

An independent tester of the fixes (a model).

## How it showed

A `Subscriber` had `template.state_dict()`, and two replicas with load code then took that dict with `assign=True`. Once the template was freed, every `fetch` raised "the state dict could be that of several modules".

## Cause

Since 3dcfabc, the dict's module is sought again when it has died, because its children may live on in a new container. That search took the replicas for rivals.

## Fix

If that search finds rivals, it keeps only those whose children were all the dead module's. If none is left, the dict is filled and no load code runs. The replicas' code didn't run while the template lived either.

## Test

`test_replicas_that_borrowed_a_dict_are_no_rivals_once_its_module_is_freed`, in `python/tests/torch_sync/test_kept_dicts.py`, failed before, with and without a new container.

## Cost

A weak reference to each child of the dict's module.
