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

That missed a thread that had yet to enter the function, and another writer's later save. [A further fix](later-writer-shares-the-saving-process.md)
gives every save a turn, and looks at the stacks only once.

## Test

`test_a_save_waits_for_another_writers_in_torchs_saving_process`, in `python/tests/torch_sync/test_checkpoint_saves.py`.

## Cost

Each save in process mode looks at the stacks of the process's threads.
