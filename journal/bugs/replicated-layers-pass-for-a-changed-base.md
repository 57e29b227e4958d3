# The export of a LoRA with replicated layers didn't load

## Found by

An independent tester of the last fixes to the engines (a model).

## How it showed

With `layer_replication` on an untouched base, `adapter_config.json` named `<changed in training>`.

## Cause

It came with [comparing a base with its checkpoint](new-publisher-forgets-that-the-base-changed.md). Replication numbers the layers anew, and each was compared with the checkpoint's of that number.

## Fix

With that setting, the numbered layers are compared only with the trainer's first samples. A loader repeats the replication.

## Test

`test_replicated_layers_are_not_taken_for_a_changed_checkpoint` in `python/tests/torch_sync/test_base_models.py`.

## Cost

A change of those layers from before the `Publisher` was made is missed in the export. A worker still sees it.
