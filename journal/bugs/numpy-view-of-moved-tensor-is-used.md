# A NumPy view hid that its tensor had moved

## Found by

An independent tester of the clients (a model).

## How it showed

A handle was given `tensor.numpy()`, and the module then called `share_memory()`. `publish` committed another tensor's
bytes, and `fetch` overwrote them or crashed.

## Cause

The check before each copy followed a view's bases only through NumPy arrays. It took a tensor for a foreign object
whose memory can't be known.

## Fix

The check follows the chain to the tensor, also through the memoryview of `frombuffer` and the helper object of
`as_strided`. It then compares the view with the storage as it is now, and [borrows](freed-storage-is-published.md)
that.

A view that came through DLPack took [another fix](dlpack-view-of-moved-tensor.md).

## Test

`test_a_numpy_view_of_a_tensor_that_has_moved_is_refused` in `python/tests/torch_sync/test_storages.py`. Without the
fix, one of its cases crashes the interpreter.

## Cost

A few calls into torch for each such view, in each copy.
