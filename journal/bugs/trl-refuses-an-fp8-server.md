# TRL's adapter refuses a server that quantises online

## Found by

A model that tried `vllm serve --quantization fp8`.

## How it showed

Making the trainer raised `InvalidArgument`, though such a server takes plain weights.

## Cause

The adapter refused every server whose config named a quantisation.

## Fix

It asks the workers for their format. A server that quantises online gets plain weights, and one with an FP8 checkpoint gets [that format](../quantising.md). Only a format that reshard can't make is refused.

## Test

`test_a_quantised_server_is_refused_only_if_its_format_cannot_be_made`, in `python/tests/stacks/test_trl.py`, and `test_an_engine_that_quantises_online_does_too`, in `test_fleet_loading.py` beside it.
