# A fetch into a tensor over a read-only mapping crashed

## Found by

An independent tester (a model) who followed up the other testers' leads.

## How it showed

`torch.from_numpy` of a file that was mapped for reading was given to a reader, and the process died of SIGSEGV.

## Cause

torch has no flag for read-only memory, so every tensor was taken for writable.

## Fix

When a destination's memory isn't from torch's or NumPy's own allocator, the process's mappings are read once, and one
that can't be written is refused. That covers a NumPy view of such a tensor, which claims to be writable.

## Test

`test_a_tensor_over_a_read_only_mapping_is_no_destination` in `python/tests/torch_sync/test_storages.py`.

## Cost

One read of `/proc` when such arrays are given. A later `mprotect` isn't noticed.
