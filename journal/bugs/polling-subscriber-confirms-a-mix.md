# A polling subscriber confirms a version for a mix

## Found by

An independent tester of the readers' fixes (a model).

## How it showed

A `Subscriber` of 2,000 layers in shared memory polled for the next version, and another process overwrote half of a tensor. Of 200 calls of `wait_applied`, 8 to 10 counted it. `version`, used from another thread, named the old version in 5 to 7% of uses.

## Cause

A call takes its turn before it lends the reader the tensors. Another thread's check takes them to be lent, can't lock them, and reports no foreign write.
`Reader.version` makes no sum either while another thread's `apply` has the arrays and waits for the stores.

## Fix

`version` no longer depends on what another call is doing. A subscriber gives the check its own list of tensors, from its weak references. If another thread has the arrays, the check reads them through a second view.
It still takes [a turn at the memory](../shared-memory.md), which no call keeps while it waits for the network, and reads the expected sums within that turn. Turns now go in order, so a loop over `version` starves no write.

Answering `None` whenever a call is running would have been simpler, but a polling subscriber would then hardly ever have a version.

`wait_applied` still counts such a reader, which is [an older bug](killed-reader-leaves-shared-arrays-mixed.md).

## Test

`test_nor_does_one_whose_call_has_just_begun_in_another_thread` and the test after it, in `python/tests/torch_sync/test_other_mappings.py`. `test_a_mix_shows_while_another_threads_apply_waits_for_the_stores` in `python/tests/test_shared_arrays.py`.

## Cost

For shared arrays, `version` waits for a write that another thread has begun, and a write waits for one sum. Private arrays pay nothing.
