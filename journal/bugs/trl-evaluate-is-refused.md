# TRL's `evaluate()` was refused after `train()`, with `bf16_full_eval`

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

transformers casts the model in place for such an evaluation. Its sync raised `InvalidArgument`, and told the user to make a new `Publisher`, though the user had none. A second `evaluate()` worked. Sharding a module between two sends did the same.

## Cause

The trainer's engine keeps its `Publisher`, and passed on that one's refusal of changed tensors.

## Fix

A `Publisher` can't open again by itself, since its ranks don't confer. The engine's ranks do, so after that refusal they all make a new one, and publish the same step, once.

## Test

`test_an_evaluation_that_casts_the_model_is_synced` in `python/tests/stacks/test_trl.py`, and `test_a_module_that_is_sharded_or_cast_between_two_sends_is_sent` in `test_vllm_server.py`.

## Cost

A source that has lost a tensor is now published at the first try, not the second, and it is vLLM that refuses it.
