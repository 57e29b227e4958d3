# Another thread could free a shared tensor's storage during a copy

## Found by

Its author, while fixing [the opposite bug](publish-unshares-shared-tensor.md).

## How it showed

A thread calls `resize_` on the storage of a tensor in shared memory while a call copies it. The mapping goes, and the
process crashes or the copy uses whatever is mapped there next.

## Cause

Only [a loan](freed-storage-is-published.md) keeps a storage's memory, and a lender doesn't look shared.

Nor could a torch without `_swap_data_ptr_` lend any storage.

## Fix

For the length of a call, a shared storage is marked as not resizable. It keeps its owner, so it still looks shared. One
that is shared in another way than torch's present strategy would be moved by a queue anyway, so that one is lent.

Python can set that mark, through `numpy()`, but can't clear it. So the native module writes the flag in torch's
`StorageImpl`, after checking its layout on two storages of its own. In the same way it swaps the owners where torch has
no method for that. With a layout that it doesn't know, it refuses the tensors that would need this.

A thread that changes torch's sharing strategy and then shares the tensor again, both within one call, still moves it.

## Tried and rejected

| Option | Why not |
|---|---|
| Lend it all the same | It broke correct programs. |
| Give the storage a second mapping meanwhile | Its address changes twice, under any other thread that uses it. |
| Call `numpy()` | The storage could never be freed by `resize_` again. |

## Test

`test_a_shared_storage_cannot_be_freed_during_a_call`, `test_shared_memory_outlasts_a_move_to_another_kind_of_sharing` and
`test_the_same_holds_with_a_torch_that_cannot_swap_storages`, in `python/tests/torch_sync/test_storages.py`. The last
hides the method from a current torch. The file has also passed with torch 2.11, which lacks it.

## Cost

Three more calls for each shared tensor in each copy. The thread that frees gets a `RuntimeError`.
