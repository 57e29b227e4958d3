# A checkpoint's number as text restarted training

## Found by

An independent tester of the PyTorch adapter (a model).

## How it showed

`CheckpointReader(store, "run", "3").exists()` was False beside version 3.

## Cause

Any text was taken for a pin, even one that no pin can have, and so gave `NotFound`.

## Fix

Every call that selects a version refuses such a name with `InvalidArgument`, by the check that `pin` makes. Reading it as a
number would have been a guess.

## Test

`test_a_versions_number_as_text_is_not_taken_for_a_missing_checkpoint` in `python/tests/torch_sync/test_checkpoint_saves.py`.

## Cost

None.
