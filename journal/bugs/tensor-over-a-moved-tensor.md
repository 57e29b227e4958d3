# A tensor that torch made over another's memory hides that the other has moved

## Found by

Its author, while fixing [the same for NumPy's views](dlpack-view-of-moved-tensor.md).

## How it showed

A writer is given `torch.from_dlpack(tensor)`, and the first tensor's storage is then resized or moved. `publish` reads
the freed memory, as every operation of torch on the second tensor does. The same goes for any array that was made from a
bare address.

## Cause

The second tensor has a storage of its own, with the old address. Its only link to the first is inside a C++ closure.

## Fix

The closure holds DLPack's record, which leads to the first tensor. Each process learns that way from exports of its own, and reads it through
`/proc/self/mem`, where a wrong guess gives an error and no crash. It is followed only for a storage with the same four function pointers on it.

When reshard first sees such a storage, it remembers and keeps the first tensor's, if that owns the memory. Each later call is refused if the remembered storage has
moved. `tensor.data = other` is harmless, since the old storage is kept.

## What is still open

- The original moved before reshard first saw the view. That looks exactly like `tensor.data = other` while something else keeps the old memory, which is correct.
- Another thread moves the original during a copy, or torch can't resize the original's storage, as after `numpy()`, so that its memory may be another's.
- The array came from a bare address or through `torch.from_numpy`, or the process can't read `/proc/self/mem`. A bare address has no link to any owner.

Refusing every storage that torch didn't allocate would refuse `from_numpy` and safetensors' files too.

## Test

`test_a_tensor_that_torch_made_over_one_that_has_moved_is_refused` in `python/tests/torch_sync/test_open_edges.py`. The test after it is expected to fail.
In `test_storages.py`, the cases of torch's DLPack, and `test_an_imported_tensor_is_taken_for_as_long_as_its_memory_lives`.

## Cost

One more call into torch for each tensor in each copy, and a few reads once for each storage that torch can't resize.

## How it ended

It was not fixed, and no rule can fix it. It is the caller's use after free. It is now a limit of the [fault model](../../docs/guarantees.md#the-fault-model), and keeps its test.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.
