# A new `stage` gives the version of one that was closed

## Found by

An independent tester of the core (a model), in its record.

## How it showed

`stage(after=4)` gave version 5. Its `apply` timed out in an outage, and the caller closed it. On the healthy cluster, `stage(after=4)` gave 5 again, though 10 had long been saved.

## Cause

A staged version that is closed in the middle of a pull is kept for the next call, so that short fetches make progress. It was kept as the work of [a watch](../watches.md) that hadn't returned, and this one had.

## Fix

Open. One fix used such work again only once the catalog had said that it was still the answer. That [starved a loop of short applies](short-applies-starve-while-the-trainer-publishes.md), which takes no fault, so it was undone.
This bug takes an outage, its bytes are exact, and the next call gives the newest version.

A fresh answer and that loop's progress can both hold only if a newer version can build on the unfinished pull of an older one.

## Test

`test_a_stage_that_was_closed_after_a_timeout_is_not_the_next_calls_answer` in `python/tests/faults/test_polling.py` is expected to fail.

## Cost

None.
