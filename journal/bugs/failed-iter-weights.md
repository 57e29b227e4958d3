# A failed `iter_weights` left an engine partly loaded

## Found by

The documents admitted it.

## How it showed

If a later batch can't be read, the iterator raises after the engine has loaded the earlier ones. The engine is then
listed with no version.

## Cause

The engine writes each tensor as it gets it, and the iterator promises to need only two batches of memory.

## Fix

Everything is read before the first tensor is yielded. The batches wait in a file without a name, so memory stays as
promised. Each tensor has a checksum, and one that the disk loses is read from the stores again. Without room, the call
raises `Full` before it yields. A partial load now takes a failing disk and an absent cluster at once, or `spool=False`.

vLLM's streamed tensors are still read during its pause. A failure there makes the engine unready, so it serves no mix.

## Tried and rejected

| Option | Why not |
|---|---|
| Take the load back | It needs a copy of the old weights, and the iterator doesn't know the engine. |
| Stage through the host's node | Without a node, that takes the model's size in memory. |
| Stream when there is no room | The promise would then depend on the disk, in silence. |

## Test

`test_an_iteration_that_fails_has_yielded_nothing` and the three after it, in `python/tests/torch_sync/test_halfway.py`.

## Cost

Each rank writes the model to a disk and reads it back, and the engine no longer loads while the rest arrives.
