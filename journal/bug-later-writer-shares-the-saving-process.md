# A save in process mode can get the result of another writer's

## Found by

A developer (a model), while fixing [the other order](bug-process-mode-save-races-another-writer.md).

## How it showed

A `CheckpointWriter`'s `async_save` in process mode was followed at once by a `FileSystemWriter`'s. Within a few such pairs, a future gave a wrong
result, or none. With a wait between the two, all were right.

## Cause

torch has one saving process and one pipe to it. Each save's thread takes the next answer from that pipe, whichever request it belongs to.
Our saves take turns, but another kind of writer's later save runs none of our code. Nor do we see an earlier one whose thread has yet to enter torch's executor.

## Fix

Open. None has been tried. It takes a lock around torch's own use of the pipe, so a change in torch, or replacing one of its private methods.

## Test

The expected failure `test_a_save_gets_its_own_result_when_another_writers_follows`, in `python/tests/torch_sync/test_checkpoint_saves.py`.
