# A new `stage` gives the version of one that was closed

## Found by

An independent tester of the core (a model), in its record.

## How it showed

`stage(after=4)` gave version 5. Its `apply` timed out in an outage, and the caller closed it. On the healthy cluster, `stage(after=4)` gave 5 again, though 10 had long been saved.

## Cause

A staged version that is closed in the middle of a pull is kept for the next call, so that short fetches make progress. It was kept as the work of [a watch](../watches.md) that hadn't returned, and this one had.

## Fix

The next call asks the catalog. If the closed version is still the answer, it continues that pull. Otherwise it stages the newer one **whole**, since the unfinished pull has shown that the arrays don't fit the patches.
Its `apply` then needs no network, however short its timeout. A `fetch` that times out has returned nothing, so its watch goes on as before.

| Option | Verdict |
|---|---|
| Ask, and stage the newer version as patches | Built and undone. Each version needed the pull from its start, which [starved a loop of short applies](short-applies-starve-while-the-trainer-publishes.md). |
| Build the newer version on the unfinished pull | It was thought to be the only way. Not built: it must take one patch off the pulled pieces and put another on, and a pull may also end as a whole buffer. |
| **Ask, and move the pull into `stage`** | Chosen. `stage` is a watch, so short calls make progress there without an old answer. |

## Test

`test_a_stage_that_was_closed_after_a_timeout_is_not_the_next_calls_answer` and the test after it, in `python/tests/faults/test_polling.py`.

## Cost

After such a close, the next call asks the catalog once more. If a newer version has come, the reader takes its whole view once, though only a piece may have been lacking.
