# A polling subscriber confirms a version for a mix

## Found by

An independent tester of the readers' fixes (a model).

## How it showed

A `Subscriber` of 2,000 layers in shared memory polled for the next version, and another process overwrote half of a tensor. Of 200 calls of `wait_applied`, 8 to 10 counted it. `version`, used from another thread, named the old version in 5 to 7% of uses.

## Cause

A call takes its turn before it lends the reader the tensors. Another thread's check takes them to be lent, can't lock them, and reports no foreign write.
`Reader.version` makes no sum either while another thread's `apply` has the arrays and waits for the stores.

## Fix

**Open.** [The sums for roll calls were undone](killed-reader-leaves-shared-arrays-mixed.md#an-attempt-that-was-undone), so `wait_applied` always counts such a reader, which is that older bug.
The gap in `version` is older than those sums, and no fix for it has been tried. Between calls `version` is right.

## Test

`test_nor_does_one_whose_call_has_just_begun_in_another_thread` in `python/tests/torch_sync/test_other_mappings.py`, and `test_the_list_names_no_version_for_arrays_that_another_has_half_written` in `python/tests/test_shared_arrays.py`. Both are expected to fail.

## Cost

None.
