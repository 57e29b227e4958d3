# A save in a child process counted as another trainer's

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

A lone trainer saved once in a child, and its own next save got `"launch_replaced"`. A replaced trainer that saved in children moved `last` from step 500 to 40.

## Cause

A child has a store of its own. It knew nothing of what its parent had loaded, and only torch's saving process told its parent of its launch.

## Fix

Every writer has the shared memory that torch's saving process had. A child that gets the writer by a fork or through `multiprocessing` gets that too, and what its parent [knows of other trainers](first-save-of-a-woken-trainer.md).

**Still open:** a plain pickle has no way back, so if it is made before its store's first save, it is a trainer of its own. Giving it what the store knows would have the first copy's save refuse the second's.

## Test

`test_a_save_in_a_child_is_its_parents` and the one after it, in `python/tests/torch_sync/test_replaced.py`.
`test_a_trainer_saves_on_after_a_plain_pickle_has_made_its_first_save` and `test_a_plain_pickle_of_a_replaced_trainers_writer_saves_over_nobody` are expected failures.

## Cost

A page of shared memory and a file descriptor for each model that a store saves. Without shared memory, a child is a trainer of its own.
