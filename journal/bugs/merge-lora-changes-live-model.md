# `merge_lora` merged into the trainer's own weights

## Found by

An independent tester of the clients (a model).

## How it showed

With a base weight that is a buffer, or under FSDP1 without `use_orig_params`, each publish added the LoRA to the live
model.

## Cause

The copy of a layer got new tensors only for its parameters, and shared all else with the live one.

## Fix

The copy gets new buffers too. A weight that is neither is refused, since its LoRA's tensors are then views that FSDP1
may have freed.

## Test

`test_a_weight_that_is_a_buffer_is_merged_in_a_copy` and `test_a_weight_in_fsdp1s_flat_parameter_is_refused`, in
`python/tests/torch_sync/test_lora.py`.

## Cost

None.
