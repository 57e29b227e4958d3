# Every adapter of `embed_tokens` was refused

**Fixed.** An independent tester of fleets (a model) found it.

## How it showed

vLLM served it from its folder. From the store, the user was told to train it on the engine's base model.

## Cause

An embedding has the `input_size` and `output_size` of the head that it may be tied to, which are the wrong way round for a lookup.

## Fix

Its sizes are its vocabulary and its width.

## Test

`test_an_adapter_of_the_embedding_or_the_head_must_be_of_the_engines_own`, in `python/tests/stacks/test_fleet_adapters.py`.

## Cost

None.
