# What closing a store answers for

## The problem

`store.close()` acknowledges a job's versions. Four scripts showed it succeeding with a version missing or unsaved. It can't simply raise every failure that
its caller hasn't seen: ranks that hear of a failure by an all-reduce get no error from us, and [such a job must close cleanly](bugs/recovered-job-fails-at-close.md).

## The rule

A store keeps each writer's last commit, and each asynchronous save, until it is saved or a caller has been told why not.

When a rank opens again, it tells the leader of its last publish if that is no version and its caller has had no error for it.

| The ranks of that publish | What it means | What happens |
|---|---|---|
| All say the same. | The whole job expects a version, and the publish needs nothing more from any caller. | They wait for its outcome, and then open. `close` raises a failure. |
| Some don't. | One has had an error, never made the publish, or is gone. The job is recovering. | The new group fences it. A failure is logged, and `close` passes over it once the rank has published again. |

A single rank needs no leader for that. A version that has committed is always waited for, and a writer's own `close` passes over nothing.

## Options

They were compared by reasoning, and only the last was built. Nothing was timed.

| Option | Why not |
|---|---|
| Every opening waits for its store's commit in flight. | If another rank never made that publish and still has its writer, the commit never ends, and neither does the recovery. |
| Also stop the store's older writers first. | It misses a rank that has connected again, or hangs. |
| Pass over any failure within one launch. | A job that opens a writer for each publish would never hear of `Full` or a pin that is taken. |
| The leader compares what the ranks say. | Chosen. It needs one field and no stored state. A leader of 0.5 ignores the field, and fences as before. |

## Cost

An opening can wait for a commit, within its own timeout. A publish makes one more allocation and sends the same messages.
