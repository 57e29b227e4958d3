# vLLM dropped an adapter's trained head

**Fixed.** An independent tester of fleets (a model) found it.

## How it showed

An adapter whose `lm_head` was trained under its LoRA loaded, and answered 0.61 from the trainer.

## Cause

PEFT saves that weight, and vLLM skips it. We checked only what vLLM had kept.

## Fix

Each rank compares its rows of every weight that vLLM skips with the engine's own, and refuses the adapter if they differ by more than a cast.

## Test

`test_an_adapter_of_the_embedding_or_the_head_must_be_of_the_engines_own`, in `python/tests/stacks/test_fleet_adapters.py`.

## Cost

One comparison of the rank's part of that weight, between two steps, when such an adapter loads.
