# Memory that another thread freed was published

## Found by

The documents admitted it, and an independent tester (a model) wrote a script that showed it.

## How it showed

While `publish` copied 4,096 tensors, another thread offloaded some with `storage.resize_(0)`. The version was
acknowledged with other tensors' bytes.

## Cause

A copy runs without the GIL. It kept each storage object alive, but a storage can let go of its memory.

## Fix

For the length of a call, a storage lends its allocation: it swaps its pointer with a second storage, which has the same
address and owns nothing. The call keeps the owner. torch refuses to resize the lender meanwhile, just as NumPy refuses
for an array. If something gives it other memory all the same, as `share_memory_` does, the old memory stays until the
call ends. Calls that overlap share one loan, or the first to end would take the other's protection away.

The address is the same before, during and after the swap, so a forward pass in another thread notices nothing.

Shared storages [are not lent](publish-unshares-shared-tensor.md).

## Tried and rejected

| Option | Why not |
|---|---|
| Check again after the copy | The copy has crashed by then, and memory that was freed and allocated again can have the same address. |
| Keep the GIL | Every other thread stops for seconds. |
| Keep a `_lazy_clone()` | It keeps the memory, but makes the storage copy-on-write. Any `data_ptr()` in another thread then moves the tensor, so correct programs would get errors, and a read's writes would be lost. |
| Call `tensor.numpy()`, which forbids resizing | It does so for ever, which ends offloading. |
| Replace the storage object's `resize_` by one that waits | The freeing thread would succeed, but `Tensor.resize_` and compiled code go round it. |

## Test

`test_a_storage_cannot_be_freed_while_a_publish_copies_it` and
`test_memory_outlasts_a_thread_that_frees_or_moves_it_during_a_read` in `python/tests/torch_sync/test_storages.py`.

## Cost

A few calls into torch for each tensor in each copy. Examining 10,000 took 4.3 µs each, against 4.1 µs. The thread
that frees gets a `RuntimeError`. It rests on two private names of torch.
A release without `_swap_data_ptr_` took [another fix](shared-storage-freed-during-a-call.md).
