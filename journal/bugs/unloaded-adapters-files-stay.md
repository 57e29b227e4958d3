# An unloaded adapter's files stayed until the server stopped

## Found by

A developer (a model), by reading.

## How it showed

Each adapter that was loaded and unloaded left a nameless file open in every worker.

## Cause

vLLM's `/v1/unload_lora_adapter` only forgets the name.

## Fix

The HTTP server has the workers remove the adapter once no request has it. Removing it at once would have a worker fetch it again in mid-step, where a failure ends the engine.

## Test

`test_an_unloaded_adapters_files_go_once_its_last_request_has_ended` in `python/tests/stacks/test_fleet_access.py`.

## Cost

None.
