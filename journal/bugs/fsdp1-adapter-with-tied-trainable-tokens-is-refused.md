# A sound adapter with tied tokens was refused under FSDP1

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

A LoRA with `trainable_token_indices`, on a model with a tied head, was refused after its first step as having a changed base.

## Cause

A published tensor's twin was known only by its address, and FSDP1's state dict has a copy for each name.

## Fix

No adapter's own tensor counts as the base's. Twins are also known by being one parameter of the live model.

## Test

`test_an_adapters_tied_tensor_is_not_taken_for_the_bases_under_fsdp1` in `python/tests/torch_sync/test_base_models.py`.

## Cost

Each publish of an adapter walks the model's modules twice more.
