# A `ModuleSource` under activation checkpointing is sent with its wrappers' names

## Found by

An independent tester of a fix (a model).

## How it showed

After `apply_activation_checkpointing`, the version's names had `_checkpoint_wrapped_module` in them, and vLLM refused the update. `store_as` got names that were neither the module's nor the checkpoint's.

## Cause

By reading: the source's names keep that wrapper, and the table of the checkpoint's names is made without it.

## Fix

Open. None has been tried. Passing the module itself gives bare names.

## Test

The expected failure `test_a_module_source_with_activation_checkpointing_is_sent_without_its_wrappers`, in `python/tests/stacks/test_vllm_engine.py`.

## Cost

None.
