# A loop of cancelled reads never gets a version

This stays open.

## Found by

An independent tester of the core (a model).

## How it showed

A worker polled with `asyncio.timeout(0.2)` around `reshard.to_thread(reader.fetch, after=...)`. A version came every 0.5 s, and took 1 s on its link. In 45 s it got 0 of 79 versions, and pulled all the
while. With `timeout=0.2` in place of the cancellation it got 12.

## Cause

An answer must be [no older than its call](../short-calls.md#three-promises-that-cant-all-hold), so `resume_or_begin` in `crates/client/src/reader/attempts.rs` drops work that a newer version has overtaken.
The loop gets out of that only because one call overruns its `timeout`. A cancelled call ends at once. One that is cancelled within a round trip to the catalog can't confirm finished work either.

## Fix

None. If a version commits between any two calls, a fresh answer takes a whole staging within one call. So the cancellation must wait, or the answer must be stale.

A trial build made the cancellation wait in the call that would have overrun its timeout. It ran on the test's cluster, with a version before each poll:

| Poll | Build | Versions | Longest call |
|---|---|---|---|
| Cancelled after 0.2 s | As it is | 0 in 60 polls | |
| Cancelled after 0.2 s | Trial | 10 in 60 polls | 1.24 s |
| Cancelled after 1 ms | Trial | 0 in 400 polls | 6 ms |
| `timeout=0.001` | Trial | The first after 74 polls | 1.09 s |

It was not kept. A cancellation is also how asyncio shuts down and delivers Ctrl-C, and a poll's can't be told from those. They would wait for up to two stagings, which is minutes for a large model, and
cancelling is promised to end the wait. The shortest polls still starved, so each continued call would have had to delay its cancellation too.

A stale answer for `after=` would be a wrong one. With `timeout=`, also inside `to_thread`, the loop makes progress and a cancellation still ends it at once. The manual now says to poll in that way.

## Test

`test_a_loop_of_cancelled_reads_gets_a_version` in `python/tests/faults/test_polling.py`, expected to fail. It passed on the trial build.

## Cost

None.

**Ended** by making `after=` a [watch](../watches.md), which gives up freshness and keeps the timeout. The test now passes.
