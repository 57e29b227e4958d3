# A spill file that failed in mid-write left mixed arrays

## Found by

The documents admitted it. It is what was left of [a wider bug](spill-damaged-before-apply.md). A developer (a model) found the second case below.

## How it showed

A file passed its check and failed in the same `apply`. The call raised, `reader.version` was `None`, and the arrays had parts of two versions until a read succeeded.

- With no store in reach, it raised `Timeout`.
- With all stores well and the spill disk dead, it raised `Full`. That took only one fault.

## Cause

The time limit also ended a write that had begun. And over 64 MiB of damage had the whole view staged again, on the disk that had just failed.

## Fix

A first fix read and checked the whole file before any array is written. Now a write that has begun is also finished. What the file fails to give comes from the stores in batches of about 32 MiB,
each straight into the arrays, so that it takes neither a disk nor room for the view. If no store answers, the call logs a warning and waits, whatever its `timeout`. The arrays are of no use meanwhile.

The arrays can still be left mixed, with `reader.version` at `None`, if that wait is cancelled, or the version is lost or denied during it. No fix is possible for that. The new bytes are then on no medium in reach,
and undoing takes a copy of the old ones, for which there is no memory.

## What else was weighed

| Option | Verdict |
|---|---|
| A second file, or an undo file | It dies with the same disk. |
| Keep the checked bytes in the reader's memory, if the machine has some free | Eight readers of a host would each count the same free memory, and be killed. |
| The same in pages that the kernel may drop | The page cache does that already. |

## Test

In `python/tests/faults/test_open_edges.py`: `test_a_spill_file_that_fails_after_its_check_holds_the_read_until_it_is_whole` and `test_a_read_finishes_without_the_spill_disk_that_has_died_in_mid_write`.
The first replaces an expected failure that asked for a `Timeout` with untouched arrays, which can't be had. `test_a_failed_read_of_a_large_spill_file_leaves_the_arrays_alone` covers the check.
`test_a_read_whose_version_is_lost_while_its_spill_file_fails_leaves_one_version` shows what is left, and is expected to fail.

## Cost

After these two faults a read outlasts its `timeout`. A reader with no network waits until its node can stage the view again. After a finish from the stores, the next version may come whole.

A spill file is read twice. When that was first tried at real size, with 8.75 GB a host and a smaller page cache, the first version's pause went from 7.4 s to 23 s.
Versions that come as patches or fit in memory are not affected.

## How it ended

It was not fixed, and no rule can fix it. Neither version's bytes are within reach. It is now a limit of the [fault model](../../docs/guarantees.md#the-fault-model), and keeps its test.

A second developer (a model) checked that argument, and that for the `timeout`. A read that has overwritten some of the arrays can end in time only by leaving a mix, so one of the two promises must go, and waiting gives no wrong byte.
`test_a_read_whose_spill_file_and_stores_fail_keeps_its_timeout_and_one_version` asks for both, and is expected to fail.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.
