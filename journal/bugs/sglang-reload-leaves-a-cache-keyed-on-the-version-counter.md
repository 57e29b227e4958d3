# SGLang's reload leaves a cache that is keyed on the version counter

## Found by

A model, as a tester.

## How it showed

A model kept an f32 copy of its head under `weight._version`, as the guide advised. After an update through SGLang's loaders it answered from the old head.

## Cause

Loaders write through `.data`, which leaves the counter alone. Only a map's write and vLLM's path raised it.

## Fix

Both engines' reloads, of targets and of drafts, end in one function that raises the counters of all parameters and buffers.

## Test

`test_sglangs_own_update_moves_each_version_counter` in `test_sglang_live.py`.
