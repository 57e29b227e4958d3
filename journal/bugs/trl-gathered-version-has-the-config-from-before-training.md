# TRL's gathered versions kept the configs of the first sync

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

With QLoRA and an `evaluate()` before `train()`, the trained model ended a text with `[2, 7]`, and its export with `7`. `train()` aligns the tokens with the tokenizer's.

## Cause

To the `Publisher` the source was a bare generator, so the configs were written once and passed as fixed `files`.

## Fix

The source looks at the model anew for each sync, and gives the `Publisher` a scan of it, as a module does. The code that follows a module's configs now follows these.

The other option was to compare the files before each sync and to reopen the publisher. That would have kept two rules, and [FP8](trl-gathered-fp8-quantises-conv1d.md) needed the scan anyway.

## Test

`test_a_gathered_version_has_the_configs_and_adapters_of_its_own_sync` in `python/tests/stacks/test_trl.py`.

## Cost

Each gathered sync copies the module tree, without its tensors, a few times more. That wasn't timed.
