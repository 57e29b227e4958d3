# `merge_lora` raised `AttributeError` for PEFT's mixed model

## Found by

A developer (a model), who followed a lead that `trainable_token_indices` could publish wrong weights. That lead was false: in 70 combinations of wrappers, ties and targets, either PEFT or `merge_lora` refuses the model.

## How it showed

`Publisher(..., merge_lora=True)` failed for any model from `get_peft_model(..., mixed=True)`, even one that has only LoRAs.

## Cause

It asked the wrapper whether it does prompt learning, through `active_peft_config`. A `PeftMixedModel` has no such attribute.

## Fix

A mixed model can't do prompt learning, so it isn't asked. Its layers are merged or refused as any model's are.

## Test

`test_the_loras_of_a_mixed_model_are_merged_and_its_other_adapters_refused` in `python/tests/torch_sync/test_lora.py`. `test_what_is_no_lora_is_refused` now covers trainable tokens.

## Cost

None.
