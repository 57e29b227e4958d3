# Open: a view that came through DLPack hides that its tensor has moved

## Found by

Its author, while fixing [the same for `tensor.numpy()`](bug-numpy-view-of-moved-tensor-is-used.md).

## How it showed

A writer is given `np.from_dlpack(tensor)`, and the tensor's storage is then resized or moved. `publish` reads the freed
memory, as any other use of that array would.

## Cause

The array's base is a capsule, which has the old address and a pointer that only torch's C++ can read.

## Fix

None. Pass the tensor, or `tensor.numpy()`.

## Tried and rejected

Refusing all such arrays would break correct programs that get their memory from other libraries. Asking the kernel
whether the address is still mapped finds only large blocks, and misses exactly those that another tensor has taken.

## Test

`test_a_dlpack_view_of_a_tensor_that_has_moved_is_refused` in `python/tests/torch_sync/test_open_edges.py`, which is
expected to fail.
