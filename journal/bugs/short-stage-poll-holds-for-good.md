# A very short `stage` can leave a lasting hold

## Found by

An independent tester of the core's fixes (a model).

## How it showed

One `stage(after=n, timeout=0)` raised `Timeout`, and a trainer that just fitted its quota was then refused.

## Cause

The call [that finds the work finished](timed-out-stage-holds-for-good.md) asks the catalog to raise the tenure, and that goes on if the call times out.

## Fix

A call that has asked for the lasting hold waits for the answer, for up to 1 s past its timeout. If none comes, it drops the work, which releases the hold. That limit doubles after each miss, up to 8 s, so a slow catalog starves no poll.

A call of 0 s can't hear an answer, so one of four things had to go:

| What goes | Verdict |
|---|---|
| Short polls get versions | No. `stage(after=n, timeout=0)` would never return one. |
| A returned `Staged` has its lasting hold | No. A cut just after the return could cost a held version. |
| A call that timed out has only a lease | That was this bug. |
| **No call outlasts its timeout** | Chosen, for this step alone. Unlike [the earlier overruns](../watches.md), it comes once for each staged version. `fetch` and `lease=True` have no such step. |

**Open:** a call that is cancelled in that step, or a `Subscriber.stage` whose ranks' vote times out, keeps its work with the lasting hold. That goes after 30 s without a call, but stays if the host vanishes first.
Dropping such work would starve cancelled polls and slow ranks. The catalog has no command that lowers a tenure.

A second hold that only the `Staged` owns needs none. It was built, passed the expected failure, and was undone. With 100 ms for each sync of the catalog's disk:

| | Raising the tenure | A second hold |
|---|---|---|
| A lasting `stage` | 0.45 s | 0.68 s |
| Polls that are cancelled after 50 ms | The fifth got the version. | None of 100 did. |

That trades waste for a hang, and `status` shows two holds for each `Staged`. A cancelled call can't hear the grant, so the next one makes progress only if the lasting hold waits for it.
The case of the vote has no such conflict, and a command that lowers a tenure would mend it.

## Test

In `python/tests/test_polls_and_removals.py`: `test_a_poll_that_times_out_over_the_last_step_leaves_only_a_lease` and `test_a_poll_whose_last_step_gets_no_answer_gives_up_its_hold`.
`test_work_that_is_set_aside_has_only_a_lease` is expected to fail.

## Cost

The poll that returns a lasting `Staged` takes one write to the catalog, whatever its timeout. An outage at that moment makes the reader stage the version again.
