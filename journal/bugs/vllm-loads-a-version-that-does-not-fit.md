# vLLM loaded versions that didn't fit

## Found by

An independent tester of the clients of release 0.4.0 (a model).

## How it showed

Updates succeeded with a version that lacked `k_proj` or `up_proj`, or was of a wider model. Under layerwise reload, or
after a dummy start, a whole layer could be missing.

## Cause

vLLM takes a fused parameter for loaded once any part is, and cuts off a tensor that is too large. Its check for missing
parameters covers only direct reloads after a real start.

## Fix

A version's shapes and fused parts are compared with the checkpoint that the engine started with, or with the first
version that it loaded if those files aren't on the host. Missing layers are looked for under layerwise reload and after
a dummy start too.

Counting the elements that each parameter receives needs no checkpoint, but padding and layers that share keys make
honest counts fall short, and a false refusal would stop every update. So an engine without its checkpoint's files still
trusts the shapes and fused parts of its first version, and tensors are compared only where the names are the same.

## Test

`test_a_version_that_vllms_loaders_would_take_in_part_is_refused`, `test_a_layerwise_update_that_lacks_a_layer_raises`
and `test_the_first_version_after_a_dummy_start_must_be_whole_too`, in `python/tests/stacks/test_vllm_engine.py`.

## Cost

Each worker reads the checkpoint's headers once.
