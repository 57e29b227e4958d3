# A save in process mode raced with another kind of writer's

## Found by

An independent tester of the PyTorch and vLLM adapters (a model), by reading.

## How it showed

A `CheckpointWriter`'s save didn't wait for a `FileSystemWriter`'s that was still starting torch's saving process. Ranks could
then differ on whether the process exists, and so on whether to make a collective call. Later, both saves would share one pipe.

## Cause

Only our own saves took turns.

## Fix

A save in process mode first gives a turn to each thread that is inside torch's process executor, and so waits for it.

A thread that torch has started and that has yet to enter that function isn't seen, and another writer's later save doesn't wait
for ours. torch has the same races between two of its own writers, so the docs say to wait for the result in between.
That is [still open](bug-later-writer-shares-the-saving-process.md).

## Test

`test_a_save_waits_for_another_writers_in_torchs_saving_process`, in `python/tests/torch_sync/test_checkpoint_saves.py`.

## Cost

Each save in process mode looks at the stacks of the process's threads.
