# A trainer that loaded in a child saved over its successor

## Found by

An independent tester of the trainers' and engines' fixes (a model).

## How it showed

A launcher gave its child a reader and a writer. The child loaded step 100, and was paused and replaced. It woke and moved `last` from 500 to 101, and the live trainer got `"launch_replaced"`.
A child that had loaded a later checkpoint than its parent had seen was refused its save.

## Cause

In a child, each reader and writer connects a store of its own, and each store kept its own record of looks and loads.

## Fix

The readers and writers that come from one store, by one fork or in one `multiprocessing` message, share that record.

**Left open at first:** those that come in separate messages, as in two tasks of a pool, don't. One record for each process would let a worker's old look refuse a trainer that has since loaded in another worker. Such a writer goes by its parent's looks, and without any it is [a trainer that never looked](first-save-of-a-woken-trainer.md).
A record in memory that the parent shares with all its children was weighed too, and not built. A launcher's children would pool their looks, so the replacement's load would let the replaced child save. Two tasks of one trainer
and two trainers of one launcher look alike. Send the reader and the writer in one task, or load in the parent.

## Closed

[Claims](../claim-then-load.md) replaced the fix above. A save goes by the claim that its pickle has copied, wherever the load was.

## Test

`python/tests/torch_sync/test_replaced.py`.

## Cost of the first fix

None.
