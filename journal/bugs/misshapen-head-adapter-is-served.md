# A head's adapter of another width was served

**Fixed.** An independent tester of fleets (a model) found it.

## How it showed

An adapter of `lm_head` from a model half as wide replaced the sound one.

## Cause

Sizes were read as a linear layer has them, and a layer without `input_size` was skipped.

## Fix

Linear layers, heads, embeddings and experts each have their own sizes. An adapter of any other kind of layer is refused. The sizes of experts come from reading vLLM, and have not run.

## Test

`test_an_adapter_of_the_embedding_or_the_head_must_be_of_the_engines_own`, in `python/tests/stacks/test_fleet_adapters.py`.

## Cost

None.
