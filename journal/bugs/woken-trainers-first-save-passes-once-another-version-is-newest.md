# Three more ways led past the check of a first save

## Found by

An independent tester of the connectors' fixes (a model).

## How it showed

A woken trainer's first save moved `last` back and shut its successor out, after an import, after the successor's own publish, or after the woken one had loaded its old version again by number.

## Cause

The check looked only at the newest version's `run`. And every load counted as knowing the newest version, whichever it read.

## Fix

The check looks at the newest checkpoint, past all other versions. [A load teaches only the checkpoint that it read](trainer-paused-in-its-load-saves-over-its-successor.md).

## Test

`test_nor_does_that_of_a_trainer_that_has_only_older_states`, in `python/tests/torch_sync/test_replaced.py`. The test after it shows that a new trainer may still go back to an old checkpoint.

## Cost

One question to the catalog for each version after the newest checkpoint, at the first look and the first save. A store that has missed a trainer can't take the model back by loading an older checkpoint. It loads the newest, or connects anew.
