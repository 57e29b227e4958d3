# A subscriber stopped watching shared memory after a stage

## Found by

An independent tester of the connectors' fixes (a model).

## How it showed

A subscriber staged a version with other tensors or files, and a peer applied it to their shared memory. `version` said 1 while the tensors held 2.

## Cause

The reader keeps the sums of what it wrote, for the binding that it filled. Another layout replaces the binding, and may close the reader. With no sums left, nothing counted as overwritten.

## Fix

Before it binds again, the subscriber sums the shared tensors that it had filled, and then has the reader check them a last time.

## Test

`test_nor_does_one_that_has_staged_a_version_with_other_tensors`, in `python/tests/torch_sync/test_other_mappings.py`.

## Cost

Shared tensors are read twice more when the layout or the target's tensors change.
