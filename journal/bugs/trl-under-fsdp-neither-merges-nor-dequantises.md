# Under FSDP, TRL's walk neither merges nor dequantises

## Found by

A developer (a model), by reading, and then on two ranks of FSDP with a stand-in for the trainer.

## How it showed

Under FSDP1, a LoRA's version had the base and the adapter apart, under PEFT's names. Engines refused it, and its export loaded with random weights in the adapted layers.
Under FSDP2, a LoRA on a 4-bit base failed with an error about shapes.

## Cause

TRL's walk of FSDP1 has no merging. Neither that nor its walk of FSDP2 dequantises.

## Fix

A LoRA under FSDP1 is published from FSDP's state dict, and merged as any `Publisher` does. The other cases are refused with their remedy.

**Still open:** those refusals. They take a base of bitsandbytes under FSDP, or under FSDP1 a LoRA without `use_orig_params=True`, on a quantised base, or added after the first sync. We didn't try a walk of our own for them.

An independent tester (a model) met one more under FSDP1, with accelerate patched to use FSDP on CPUs. `modules_to_save=["lm_head", "embed_tokens"]` with `ensure_weight_tying=True` fails, because two ranks give one box with different contents. The head seems to be published as a flat shard. We had no time to confirm that, and it has no test.

## Test

`test_a_lora_under_fsdp1_is_merged` and `test_what_trl_cannot_gather_under_fsdp_is_refused` in `python/tests/stacks/test_trl.py`. The first is an expected failure without `use_orig_params`.

## Cost

FSDP1's state dict has the whole model on every rank during a sync.
