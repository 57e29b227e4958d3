# A live map misses a cache outside the model

## Found by

Reading the guide to [live weights](../live-weights.md), which only warned of it. A scan of both engines' loads then found one such cache, of positions in SGLang's DeepSeek-OCR and the two models that share its code. Release 0.6 ran the loader in each update.

## How it showed

| The case | What happened |
|---|---|
| A forward pass fills a global variable, a class attribute or an `lru_cache`, and the loader drops it. | Updates ran no loader, so the engine **computed with the old weights' cache** under the new label. |
| The loader derives a tensor and keeps it in such a place. | The map wrote it, but nothing checked that, or saw it move. |
| A forward pass fills a table of the model's, and the loader puts a new table in its place. | The old table was seen to be left alone, so the next map ignored the cache. |
| A cache has a weight as its key, and each load makes that weight anew. | The map kept the object, so the cache kept hitting. |

## Cause

A map stands in for all of a load's Python, but is checked and watched only through the model's modules.

## Fix

**A load that runs any Python but that of the engine and its libraries gets no map.** The load that a map would be checked against runs under `sys.settrace`, which notes each function's module. `live/code.py` lists the packages.
What logging, an import or the collector calls doesn't count. So a plugin's loader runs in every update, and the log names it. The module of DeepSeek-OCR counts as a plugin's. That model hasn't run here.

These hold for any code:

- Memory that the recorded load has derived from weights, and that is alive but out of the model's reach, means no map.
- After the engine's own load, a changed attribute is looked up by its path again.
- If the load replaces a tensor's object, and the references to the new one grow in number, the model gets no map again.
- An update moves the `_version` of all tensors that it writes, and not only of parameters.

## What failed

**Only the rule for memory that is alive after the load** misses a cache that a forward pass fills later.

**The first fix watched all that the load's code names:** its global variables, imports and classes, and what those reach. That kept the maps of harmless plugins, for 500 to 700 more holders in each pause. It was wrong in both directions.
An independent test wrote 24 small ways to drop a cache, and 17 went stale, such as a set of caches, a bound `clear` as a hook, and a new `object()` for each load.
And stock engines fell back in five ways: for SGLang's `weight_version`, vLLM's cache of logged warnings, dead keys and reset entries in its table of layers, and a table that changed during the walk. No walk of Python's state is complete, so it was deleted.

## Tests

`test_a_load_that_runs_other_code_than_the_engines_gets_no_map` and the two after it in `python/tests/test_live_maps.py`, and `own_model` with vLLM's own reload in `test_vllm_live.py`.

## Cost

In a sweep of small models, all 91 families that vLLM could build and update on CPUs kept their maps, and so did SGLang's 63.
Joining with 3,111 tensors took 4.5 and 6.4 CPU-s in SGLang, against 4.6 and 4.7 before, on a machine with a load of 110. A later update took 0.03 CPU-s with either.

A model with a loader of its own keeps a second copy and the engine's reload, as in 0.6, even if it has no cache. So does one whose load calls a library of kernels that the list lacks. The list is from the engines' imports, and no GPU's load has run.

## What remains

Otherwise the listed packages are trusted to keep no cache outside the model that their loads drop, so each new release of an engine needs that scan again. A cache that no load drops is as stale after the engine's own reload. One whose only key is the address of a weight that each load moves isn't seen.
