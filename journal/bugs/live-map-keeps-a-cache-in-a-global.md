# A live map keeps a cache in a global

## Found by

A model, as a tester.

## How it showed

A plugin's model kept an f32 head in a global, which its loader emptied. Versions 2 and 3 were off by 3.0 and 3.4.

## Cause

A map runs no loader, and watched only what the model's modules reach.

## Fix

A load that runs a plugin's code [gets no map](live-map-misses-a-cache-outside-the-model.md). That left a global which no loader empties. So the walk now also starts from the files and classes of a plugin's modules, and each load drops what those have gained, with their `functools` caches. The engines' own files and `__main__` are left out, since their globals are the whole process's.

## Test

`test_a_plugins_caches_in_its_file_and_its_class_are_dropped` and `test_a_load_that_runs_other_code_than_the_engines_gets_no_map` in `test_live_maps.py`.
