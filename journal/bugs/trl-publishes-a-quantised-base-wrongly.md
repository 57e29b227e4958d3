# TRL published some quantised models wrongly

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

| Trainer | Its version |
|---|---|
| A 4-bit GPT-2 | Had transposed matrices. |
| A 4-bit base with transformers' own `add_adapter` | Had codes and PEFT's names. One export loaded, with logits off by 6.9. |
| A 4-bit base with `trainable_token_indices` | Had PEFT's names, or was refused. |
| An adapter not called `default`, with `modules_to_save` | Lacked those modules. Its export's logits were off by 4.5. |
| An 8-bit base | Had codes without their scales. |

A developer found the last two while reproducing the others.

## Cause

[TRL's walk](trl-qlora-on-a-tied-embedding-serves-another-model.md) knows only a `PeftModel` with LoRA layers on plain or 4-bit linear ones, and one adapter's name.

## Fix

TRL walks a copy of the model that passes for a `PeftModel`, and in which each wrapper but a LoRA layer is replaced by its active module. Trained tokens are then written in, 8-bit weights are dequantised and merged,
and a matrix that was a `Conv1D`'s is transposed back.

With bitsandbytes, the exports' logits are within 0.00001 of a 4-bit trainer's. They are within 0.09 of an 8-bit one's, which also rounds its activations.

Refusing these models was the other option, but each has a right answer.

## Test

`test_what_trl_gathers_computes_as_the_trainer_whatever_its_lora_adapts` and the two after it, in `python/tests/stacks/test_trl.py`. They lay the layers out as bitsandbytes does, and don't need it.

## Cost

Each such sync copies the tree of modules, without its tensors. Trained tokens untie the version's embedding and head.
