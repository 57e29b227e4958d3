# A `ModuleSource` under activation checkpointing is sent with its wrappers' names

## Found by

An independent tester of a fix (a model).

## How it showed

After `apply_activation_checkpointing`, the version's names had `_checkpoint_wrapped_module` in them, and vLLM refused the update. `store_as` got names that were neither the module's nor the checkpoint's.

## Cause

The source's tensors were listed with `named_parameters()`, which shows that wrapper, while the table of the checkpoint's names goes by a state dict's
keys, which don't. A model that needs no such table, such as Llama, was sent with the names of every wrapper, DDP's too.

## Fix

A `ModuleSource` is stored without its wrappers, as a module is. `store_as` still gets the names that the source has.

## Test

`test_a_module_source_with_activation_checkpointing_is_sent_without_its_wrappers`, in `python/tests/stacks/test_vllm_tensors.py`. It failed before for
Mixtral and for Llama. The expected failure that it replaces looked only at the names; this one has vLLM load them.

## Cost

Each send of a `ModuleSource` walks its modules once more.
