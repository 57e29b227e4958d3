# The connector reloaded a module of vLLM that forbids it

## Found by

A tester who compared the engines' loaders with their sources (a model).

## How it showed

It was found by reading. Qwen4Exp's pooled tables refuse vLLM's own reload, and the connector would have written to them.

## Cause

`reload_weights` asks each `WeightReloadValidator` first. The connector calls the steps below that function.

## Fix

It asks them before it plans a load, and as it receives each version, where a refusal on one rank reaches all.

## Test

`test_a_module_may_forbid_a_reload`, in `python/tests/stacks/test_fleet_loading.py`.

## Cost

One walk over the model's modules for each update, outside the pause of a follower.
