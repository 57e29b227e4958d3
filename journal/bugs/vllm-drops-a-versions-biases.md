# vLLM dropped a version's biases

**Fixed.** An independent tester of the guides' recipes (a model) found it.

## How it showed

A version with eight biases loaded into an engine with none, whose log-probabilities were then off by 0.48.

## Cause

vLLM's loaders pass over any unexpected `.bias`, and we compared only the names that both sides have.

## Fix

A bias is refused if the engine's checkpoint or config has its layer without one, or if the loader reads the layer's weight and not its bias. [The decision](../what-fits-an-engine.md) has the options.

## Test

`test_a_bias_that_the_engine_lacks_is_refused`, in `python/tests/stacks/test_vllm_fit.py`.

## Cost

None in an update, since it is checked once for each set of tensors.
