# A vLLM worker kept its first version's buffer marks

## Found by

An independent tester of the PyTorch and vLLM fixes (a model).

## How it showed

After a state dict with a trainer's own buffer was refused, so was every `ModuleSource` of that model. And after a version in which an unknown tensor
was a buffer, one in which it was a parameter was loaded without it.

## Cause

A worker's plan says which tensors may be skipped, from one version's `meta`. It was kept for every version with the same names, shapes and dtypes.

## Fix

If a version's marks differ from the last one's, the worker works out again which tensors may be skipped, and makes a new plan if those differ.

## Test

`test_each_version_says_for_itself_which_tensors_are_buffers`, in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

Each update compares two short lists. One that needs a new plan reads its version anew.
