# Following a module missed several kinds of state dict

Part of [a state dict that outlives its module](state-dict-outlives-its-module.md), and mostly fixed with it.

## Found by

An independent tester of the PyTorch client (a model), who tried that bug's fix.

## How it showed, and why

After offloading, old weights were published under new numbers, and a fetch left the worker on its old weights.

| The dict | Why it wasn't followed |
|---|---|
| Holds two modules, through `destination=` | The search wanted one module with all the paths. |
| Was renewed with `update`, and the module moved before the next call | The new entries were linked to no module. |
| Shared only buffers when it was passed | The parameters passed for the caller's own. |
| Comes from `lambda: kept_state` | A function's result was never followed. |
| Has a hook's cast of every entry | It passed for a snapshot. |

## What was done

These gaps weren't closed, since following [proved unsafe](following-overwrites-an-ema-dict.md) and was undone. No dict follows its module now.
One that has parted is refused, in the first, second and fourth kind, and in the third if its buffers move too. A hook's copies are still open.

## Test

Those of the older bug, in `python/tests/torch_sync/test_kept_dicts.py`, have the first, second and fourth kind.
