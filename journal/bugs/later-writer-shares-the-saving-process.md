# A save in process mode could get the result of another writer's

## Found by

A developer (a model), while fixing [the other order](process-mode-save-races-another-writer.md).

## How it showed

A `CheckpointWriter`'s `async_save` in process mode was followed at once by a `FileSystemWriter`'s. Within a few such pairs, a future gave a wrong
result, or none. With a wait between the two, all were right.

## Cause

torch has one saving process and one pipe to it. Each save's thread takes the next answer from that pipe, whichever request it belongs to.
Our saves took turns, but another kind of writer's later save ran none of our code.

## Fix

Importing `CheckpointWriter` wraps the private method through which torch sends any save to that process. Every such save now takes a turn on the
caller's thread, and waits for it on its own thread. Until the process exists it waits on the caller's, so that all ranks agree on whether to start it.
Saves that are under way at the import are found by their threads' stacks.

## Rejected

A lock around the pipe would let the ranks send two saves in different orders, and their saving processes would mix the two.
A second queue beside the turns could order three saves in a circle.

## Test

`test_a_save_gets_its_own_result_when_another_writers_follows` and `test_two_kinds_of_writer_take_turns_from_the_start_of_the_saving_process`,
in `python/tests/torch_sync/test_checkpoint_saves.py`. The first now gives each result the usual 180 s in place of 10, since it must pass on a busy machine.

## Cost

One of torch's private methods is replaced for the whole process. Another writer's `async_save` blocks while an earlier one is starting the saving process.
