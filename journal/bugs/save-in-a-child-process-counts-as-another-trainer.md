# A save in a child process counted as another trainer's

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

A lone trainer saved once in a child, and its own next save got `"launch_replaced"`. A replaced trainer that saved in children moved `last` from step 500 to 40.

## Cause

A child has a store of its own. It knew nothing of what its parent had loaded, and only torch's saving process told its parent of its launch.

## Fix

Every writer has the shared memory that torch's saving process had. A child that gets the writer by a fork or through `multiprocessing` gets that too, and what its parent [knows of other trainers](first-save-of-a-woken-trainer.md).

A plain pickle has no way back. It takes along what its store knows, and from then on that store's launches and its copies' share their first 64 bits. So each knows the others' by the catalog's word, with no change to the protocol.

| Who finds that a relative has the model | What it does | Why |
|---|---|---|
| The original | Continues that launch | Its own copy never locks it out. |
| A copy, at its first save | Takes over | A launcher sends one pickle to a worker and to its replacement. If both continued one launch, the replaced worker could save over the other. |
| A copy that has looked for a checkpoint itself | Goes by that look alone | It is such a worker, and its launcher's look may be days old. |

So of two early copies that are both kept, the one that began to save first is refused. They make the same calls as a worker and its replacement.

One launch for all copies, drawn beforehand, was rejected: a launch admits no new process. Giving a copy only what its store knows would have had the first copy's save refuse the second's.

## Test

`test_a_save_in_a_child_is_its_parents` and the six after it, in `python/tests/torch_sync/test_replaced.py`.

## Cost

A page of shared memory and a file descriptor for each model that a store saves. Without shared memory, a child is a trainer of its own. A store whose reader or writer has been pickled plainly asks the catalog one more question in each save.
