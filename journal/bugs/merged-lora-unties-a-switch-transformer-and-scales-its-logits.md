# A merged LoRA made a Switch Transformer's logits 16 times too large

## Found by

A model, as a tester of the trainers' clients.

## How it showed

A LoRA on the tied head, published with `merge_lora=True`, opened with no warning as another model.

## Cause

The merge wrote `tie_word_embeddings=false`, which that family also reads in its forward pass, to decide whether to scale.

## Fix

If the code of any of the model's `forward` methods names that setting, the config keeps it. Both tensors are published, and transformers ties none that differ. Folding the scale into the head would have suited this one family only.

## Test

`test_a_merge_keeps_a_tie_in_the_config_that_the_model_computes_with` in `python/tests/torch_sync/test_same_model.py`.

## Cost

transformers warns that the config ties tensors which differ.
