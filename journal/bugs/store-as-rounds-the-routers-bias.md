# `store_as` sent tokens to other experts

## Found by

A model, as a tester with the layouts of public checkpoints.

## How it showed

With `store_as=torch.bfloat16`, a fifth of a GLM-4.5's tokens went to other experts in its export. Its routers' biases lie close together far from zero, and loaders widen the rounded ones without a word.

## Cause

A plain dtype cast every float. Only the connectors for TRL and verl heeded the list of what a model keeps in f32, and they missed the second list, which applies to f16.

## Fix

A dtype of 16 bits spares what `from_pretrained` would load as f32, by the model's own two lists. A source with no module gets them from [the model that its config builds](../asking-the-loader.md). With no config either, a router's bias is still known by its name. The connectors use the same function.

Our first version of this fix broke a worker that had cast its whole model to bf16: it refused the f32 tensors. A `Subscriber` now casts just those, as `load_state_dict` would.

## Test

`test_a_plain_dtype_spares_what_transformers_loads_in_f32` and `test_a_routers_bias_is_known_by_its_name_and_a_function_still_casts_it` in `python/tests/torch_sync/test_same_model.py`.

## Cost

Those tensors stay twice as large. A function as `store_as` still casts whatever it names.
