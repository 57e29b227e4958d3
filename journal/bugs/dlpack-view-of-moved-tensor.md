# A view that came through DLPack hid that its tensor had moved

## Found by

Its author, while fixing [the same for `tensor.numpy()`](numpy-view-of-moved-tensor-is-used.md).

## How it showed

A writer is given `np.from_dlpack(tensor)`, and the tensor's storage is then resized or moved. `publish` reads the freed
memory, as any other use of that array would.

## Cause

The array's base is a capsule, which the check before each copy took for foreign memory. We had thought that only torch's
C++ could read it.

## Fix

The capsule holds DLPack's record, whose deleter shows which library made it. NumPy's context is the array, and torch's
begins with the tensor. Neither is promised, so each process first exports an array and a tensor of its own, and looks.
The check then follows the view to its origin, as it does for `tensor.numpy()`. If a later release lays its context out
otherwise, its views are refused.

A tensor that torch itself made over another's memory is [still open](tensor-over-a-moved-tensor.md).

## Tried and rejected

Refusing all such arrays would break correct programs that get their memory from other libraries. Asking the kernel
whether the address is still mapped finds only large blocks, and misses exactly those that another tensor has taken.

## Test

The `dlpack` cases of `test_a_numpy_view_of_a_tensor_that_has_moved_is_refused`, and
`test_a_view_through_the_older_dlpack_is_checked_too`, in `python/tests/torch_sync/test_storages.py`.

## Cost

A few calls into torch for each such view, in each copy.

After `tensor.data = other`, a view of that tensor is refused even if something else keeps the old memory. The export leads only
to the tensor, which has forgotten its old storage, so this can't be told from memory that was freed. A view of `tensor.detach()`
keeps the storage itself (`test_a_view_of_a_detached_tensor_outlasts_new_data_for_the_original`).
