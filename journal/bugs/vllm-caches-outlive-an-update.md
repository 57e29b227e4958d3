# vLLM answered from caches of the old weights

## Found by

An independent tester (a model).

## How it showed

After the documented recipe, which reset the prefix cache, a LLaVA answered from an image's old embeddings.

## Cause

We left the caches to the caller, and named only one. Reading vLLM showed two more of the kind: Mamba's mixer keeps a cast of `D`, and vision towers keep resized
position embeddings, each until the weight's version counter moves. Our copies go through other views, and never moved it.

## Fix

The call that loads [drops the caches](../vllm-core.md#caches), and moves every parameter's counter.

## Test

`test_every_engine_takes_a_version_and_forgets_the_images_it_has_seen`, in `python/tests/stacks/test_vllm_data_parallel.py`.
`test_the_prefix_cache_outlives_an_update_only_if_the_caller_keeps_it` and `test_a_running_request_goes_on_from_the_new_weights_alone`, in `python/tests/stacks/test_vllm_server.py`.
`test_an_update_outdates_what_layers_have_derived_from_their_weights`, in `test_vllm_engine.py`.
