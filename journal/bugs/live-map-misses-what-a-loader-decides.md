# A live map misses what a loader would decide

## Found by

An independent test of [live weights](../live-weights.md), with small loaders, and vLLM's own on two ranks with CPUs in a GPU's place.

## How it showed

| The case | What happened |
|---|---|
| A loader picks elements by their values, as with `nonzero`, `unique` or a mask. vLLM's quantiser for lookup tables does. | The map kept the count that the noise had given. A later version with another count got **wrong weights** under its label. |
| A loader decides by a value, and on the tape it left a tensor, or a part of one, unused. | A rank that patches in place dropped those bytes. When a version decided otherwise, the engine's reload read **uninitialised buffers** for them. |
| Other code calls the model's `load_weights`, as the worker extensions of RL frameworks do. | On a GPU the next update copied only the tensors that had changed between the versions, so the **other code's weights stayed** under the new label. |
| A layer keeps a view of its KV cache under another name, as vLLM's Step 5 does. | The check summed the cache. vLLM may unmap that memory for an update, so a GPU would fault. Only the reading was shown. |
| The model can reach a tensor that refuses the sum's operations. | The update failed and left the replica with no version, where it should have fallen back. |

## Cause

The tape took only numbers for guards, though a shape tells Python as much. An empty result wasn't recorded at all. The map kept only the bytes that the recorded branch needs.
Only the worker's calls voided a map. Caches were told by their names, and the first sums were taken outside the block that falls back.

## Fix

- An operation whose result's shape depends on a version's values is a guard, and its shapes are compared in each pause.
- If the tape has any guard, a tensor is patched in place only if the engine keeps all that its buffers had. Failing the update would cost no memory, but would leave a replica unready for a valid version.
- vLLM's ranks note each call of `load_weights`, and the next update runs the engine's reload.
- No tensor that shares a cache's storage is read, and a failure of the first sums means no map.

## Tests

The last four of `python/tests/test_live_maps.py`, and `test_all_weights_are_written_again_after_another_has_called_the_loader`.

## Cost

vLLM counts the distinct global scales of an NVFP4 layer, though only for a warning. Those scales are now fixed, so an engine runs its own reload from the first version that changes one. That takes a module's largest weight growing two to four times.
Recording again with the real values doubled would keep such a map, and isn't built.

## What remained

Caches that are made later, and direct writes to a GPU's memory, have [their own fix](live-map-keeps-what-other-code-wrote.md).
