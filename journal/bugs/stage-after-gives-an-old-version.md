# A new `stage` gives the version of one that was closed

## Found by

An independent tester of the core (a model), in its record.

## How it showed

`stage(after=4)` gave version 5. Its `apply` timed out in an outage, and the caller closed it. On the healthy cluster, `stage(after=4)` gave 5 again, though 10 had long been saved.

## Cause

A staged version that is closed in the middle of a pull is kept for the next call, so that short fetches make progress. It was kept as the work of [a watch](../watches.md) that hadn't returned, and this one had.

## Fix

What a call has returned is used again only once the catalog has said that it is still the answer. A fetch's own steps are kept as before.

Dropping the work would have been simpler, but a loop of `stage` and a short `apply` would then never finish a pull.

## Test

`test_a_stage_that_was_closed_after_a_timeout_is_not_the_next_calls_answer` in `python/tests/faults/test_polling.py`.

## Cost

One more question to the catalog, only after such a timeout.
