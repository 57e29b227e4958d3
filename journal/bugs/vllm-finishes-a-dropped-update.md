# vLLM finished an update whose version it had dropped

## Found by

An independent tester of the clients (a model) gave the lead.

## How it showed

A second trainer told the engine to read another model, between the first one's `update_weights` and
`finish_weight_update`. The finish succeeded and loaded nothing.

## Cause

An update without a version is allowed, and looked the same.

## Fix

The engine remembers the loss, and the finish raises `Conflict`.

## Test

`test_an_update_whose_engine_was_given_to_another_model_does_not_finish`, in `python/tests/stacks/test_vllm_engine.py`.

## Cost

None.
