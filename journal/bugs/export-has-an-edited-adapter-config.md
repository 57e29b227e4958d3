# An export had an adapter's edited config

## Found by

The developer (a model) of [an earlier fix](adapter-config-edited-after-its-layers.md), which left it.

## How it showed

The config of an adapter other than LoRA was edited after its layers were made. Its export then computed otherwise than the trainer.

## Cause

PEFT reads a config only when it makes the layers, and a loader of the export has only the config.

## Fix

A `Publisher` of such an adapter has PEFT make it anew, on stand-ins without memory, and compares the values that the layers keep. That includes the settings that they hand on to the adapter's own modules, as OFT's do, which the first fix missed.
Comparing those with the config's settings by name doesn't work: of PEFT 0.22's kinds, HRA and DEFT rename them, and BOFT and OFT derive them.

Of 128 sound adapters, of every kind and on three models, none was refused. A kind whose initialisation reads the weights or the model, such as FRoD, can't be made on stand-ins. It is published unchecked, with a warning. BOFT and UniLoRA are checked on [one layer of each name and shape](publisher-of-a-fourierft-adapter-makes-it-again.md).

## How it ended

A warning was no check. An adapter that can't be made on stand-ins is now refused, unless the caller gives `trust_config=True`.

## Test

`test_an_adapters_export_computes_alike_and_an_edited_config_is_refused` and `test_a_config_that_cannot_be_checked_needs_the_callers_word`, in `python/tests/torch_sync/test_adapter_bases.py`.

## Cost

The adapter is made once more for each `Publisher`.
