# A publish made shared tensors look private, so a queue moved them

## Found by

An independent tester who attacked the clients' fixes (a model).

## How it showed

A program put shared tensors on a queue, and then published. The queue's thread copied them to new memory, and a process
that already had them kept the old weights for good. [The loan of storages](freed-storage-is-published.md) had
caused it.

## Cause

torch knows a shared storage by the owner of its memory, and a lender has none. This had been foreseen, and wrongly put
down to a user's own thread that touches the arrays. But `multiprocessing` starts that thread by itself.

## Fix

A shared storage isn't lent. It is [protected in another way](shared-storage-freed-during-a-call.md).

## Test

`test_a_shared_tensor_stays_shared_during_a_call` in `python/tests/torch_sync/test_storages.py`.

## Cost

One more call for each tensor.
