# A live map keeps what other code wrote, and caches that a loader would drop

## Found by

Reading the guide to [live weights](../live-weights.md), which warned of both cases. Release 0.6 had neither, since it ran the engine's whole load in each update.

## How it showed

| The case | What happened |
|---|---|
| Other code writes to a GPU's weights, a derived tensor, padding or a default scale. | The next update wrote only what came from a changed tensor, so the **write stayed** under the new label. |
| Other code writes to a weight on CPUs after a trainer's version was staged and checked, and before its update is asked for. | The write stayed for one version if that tensor had no changes. Otherwise the update failed. |
| A forward pass first makes a cache after the map was learnt, and the loader only drops it. | Later updates ran no loader, so the engine **computed with the old weights' cache**. |

## Cause

The map skipped work on the strength of the reader's sums, which cover only the reader's own shards. And it was checked against one state of the model, but trusted in every later one.

## Fix

**Whatever no sum covers is written in each update.** That is every copy and replay, the bytes of a weight's storage that come from no version, and the tensors that the load fills from nothing.
What a load only carries over, such as a counter that it saves and restores, is left alone. A version that was staged ahead is summed again when its update is asked for, while the engine serves.

**An attribute that differs from what the map has seen ends the map.** Each pause compares all tables, lists, sets and closures that the model can reach, by identity. If one differs, that update runs the engine's own load, and watches it:

- If the load resets the attribute, the model gets no map again.
- If it leaves the attribute alone, the next update learns a map that ignores it.

A short list of the engines' own attributes is passed over, such as the running batch's adapters and the methods that SGLang binds in a first step. The check of a new map also compares numbers, since a loader may outdate a cache by counting its loads.

| Rejected | Why |
|---|---|
| Summing the other tensors, and writing only those that differ | A sum reads them all, which costs about as much as a copy. In RL nearly every tensor changes in every step. |
| Hooking the loader's assignments | `cache.clear()` and `if cache is not None:` assign nothing that could be seen. |
| Putting an attribute back as the load left it | That guesses that the load would. It would also reset the engine's own state. |

## Tests

`test_all_that_no_sum_covers_is_written_in_each_update` and `test_a_cache_that_is_made_later_...` in `python/tests/test_live_maps.py`, and two with vLLM's own loaders in `test_vllm_live.py`.

## Cost

A GPU's pause copies all of its buffers again, as in 0.6, though with no loader. On CPUs an unchanged tensor that is patched in place still costs nothing.

## What remained

A cache that the model can't reach, as in a global variable, has [its own fix](live-map-misses-a-cache-outside-the-model.md).
