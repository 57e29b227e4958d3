# TRL's sync failed for a LoRA from transformers' own `add_adapter`

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

The sync published only the adapter, which vLLM refused.

## Cause

TRL's adapter asked for `merge_lora` only for a `PeftModel`, and `add_adapter` leaves a model unwrapped.

## Fix

It asks for both kinds. Under FSDP1, ZeRO-3 and bitsandbytes the weights still come from TRL's own export, which merges only a `PeftModel`.

## Test

`test_a_lora_from_transformers_own_add_adapter_is_merged` in `python/tests/stacks/test_trl.py`.

## Cost

None.
