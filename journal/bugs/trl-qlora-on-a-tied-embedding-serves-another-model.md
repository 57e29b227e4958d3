# TRL's QLoRA on a tied embedding served another model

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

With a 4-bit base and a LoRA on its tied embedding, `train()` succeeded. The server's log-probabilities were off by up to 2.4, and the export's logits by 6.

## Cause

A quantised model, like one under ZeRO-3, is published as TRL's own walk yields it. That meets a tied weight once, and merges one layer's LoRA into it, so the head got the embedding's.
The same walk loses a head whose embedding is in `modules_to_save`, a LoRA's bias, and all of an adapter of another kind.

## Fix

If an adapter is on either side of a tie, TRL walks each side by itself, in a copy of the model that has only that layer, and the config is untied. So TRL's own code still gathers, dequantises and merges.
An engine with a tied head then refuses the version, as it does an unquantised trainer's. A LoRA's bias is added, and another kind of adapter is refused.

Refusing such a LoRA was the other option, but an untied engine and an export can have the right answer.

## Test

`test_what_trl_gathers_computes_as_the_trainer_whatever_its_lora_adapts` and the next, in `python/tests/stacks/test_trl.py`.

## Cost

Such a model's tied weight is gathered once more for each side.
