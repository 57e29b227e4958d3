# Replicated layers with a LoRA on both stacks of experts raised a `KeyError`

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

`train()` raised it for a 4-bit Mixtral with `layer_replication` and two `target_parameters`.

## Cause

PEFT nests one wrapper in the other. Replacing `.base_layer.` in a key missed the second, which shares a dot with the first.

## Fix

Every `.base_layer` is removed.

## Test

`test_replicated_layers_may_have_a_lora_on_both_stacks_of_experts` in `python/tests/stacks/test_trl.py`.

## Cost

None.
