# TRL's gathered versions ignored the state of an adapter, and later adapters

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

With QLoRA, a version had a merged LoRA twice, and a disabled one once. A second adapter on a tied embedding also reached the head. Logits were off by 1.2, 1.2 and 5.3.

## Cause

TRL merges the active adapters whatever their state, and the model's ties were surveyed only for the first sync.

## Fix

The survey is made for each sync, and TRL's walk is shown only the adapters that a layer's forward pass adds. The same list decides about biases, trainable tokens and 8-bit layers.

An adapter that is merged and disabled is taken out of the live model, as the forward pass after the sync would do. Subtracting it from a copy would miss that PEFT quantises the result again. Under ZeRO-3 or FSDP that state is refused, since PEFT unmerges only whole weights.

The path for plain shards also chose `merge_lora` only once, which missed transformers' `add_adapter` after a sync. It now chooses for each sync.

## Test

`test_a_gathered_version_follows_the_state_of_its_adapter`, `test_a_gathered_version_has_the_configs_and_adapters_of_its_own_sync` and `test_a_lora_from_transformers_own_add_adapter_is_merged` in `python/tests/stacks/test_trl.py`.

## Cost

A survey for each gathered sync, which wasn't timed.
