# Open: a tensor that torch made over another's memory hides that the other has moved

## Found by

Its author, while fixing [the same for NumPy's views](bug-dlpack-view-of-moved-tensor.md).

## How it showed

A writer is given `torch.from_dlpack(tensor)`, and the first tensor's storage is then resized or moved. `publish` reads
the freed memory, as every operation of torch on the second tensor does. The same goes for any array that was made from a
bare address.

## Cause

The second tensor has a storage of its own, with the old address. Its only link to the first is inside a C++ closure.

## Why it is open

That closure's layout belongs to the compiler's library, and a wrong guess at it would crash correct programs. Refusing
every storage that torch didn't allocate would refuse `from_numpy` and safetensors' files too. Pass the first tensor.

## Test

`test_a_tensor_that_torch_made_over_one_that_has_moved_is_refused` in `python/tests/torch_sync/test_open_edges.py`, which
is expected to fail.
