# Timing the saving, and reporting by event

## The problem

A trainer waits only for the commit, so the benchmark's writers must do the same. The saving must still be timed, or it could grow unseen.

## Options

| Who times the saving | Verdict |
|---|---|
| Each rank, with `commit.wait()` in the background | A relaunch kills the ranks, and every other program that plays a rank would need a second thread. |
| The coordinator, with `wait_saved` | The leader copies an absent store's chains sooner if somebody waits. The measurement would cause the traffic that it is meant to rule out. |
| The coordinator, by listing the versions | Chosen. It reads late by up to 10 ms or 5%, and adds about 100 catalog messages to a saving of one second. |

## Two flaws that this work found

- Relaunched writers opened first and made their data afterwards. That gave a writer which fills its snapshot seconds that "publishes at once" doesn't have. They now open last, and `relaunch_pauses_ms` gives them time.
- The counters were set afresh once a faulted node was back, so the bytes that moved while it rejoined belonged to no version. They now count for the version of the fault.
