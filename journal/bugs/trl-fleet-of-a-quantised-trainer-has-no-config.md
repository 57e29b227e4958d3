# A quantised trainer's versions had no config

**Fixed.** An independent tester of the PyTorch client (a model) found it.

## How it showed

`reshard export --no-weights` wrote only the tokenizer, so no replica could start.

## Cause

Under quantisation, FSDP1 or ZeRO-3 the source is TRL's generator, and only a module brings its configs.

## Fix

The adapter gives the configs as files. They lose their `quantization_config` only if the model is in 4 bits, which TRL dequantises. That branch has not run, for want of bitsandbytes.

## Test

`test_a_fleets_version_has_the_config_and_all_chat_templates_though_trl_gathers_it`, in `python/tests/stacks/test_trl.py`.

## Cost

These configs are those of a `train()`'s first sync, since given files don't follow the model.
