# `after=` is a watch

## The problem

[Three promises met](short-calls.md#three-promises-that-cant-all-hold) in a loop of short calls: a fresh answer, a kept timeout, and progress. The timeout gave way, by half a second, by twice a late
answer, or by two stagings. Each of those was a guess, and each had bugs: [polls overran](bugs/polling-read-overruns-its-timeout.md), [cancelled ones starved](bugs/cancelled-polls-starve.md), and
[a pin that moved back](bugs/poll-blocks-after-pin-returns.md) made every poll of 10 ms block for 0.5 s, and once for 10 s.

## The rule

No call overruns, but for [the last step of a lasting `stage`](bugs/short-stage-poll-holds-for-good.md). Calls with the same `after=` count as one call, so the one that finds the work done returns it and asks nobody. Every other selector keeps a fresh answer, and gives up progress.

| Question | Options | Choice |
|---|---|---|
| Is `changed_from=` a watch too? | It waits like one, and its polls would never starve. But a pin moves back to undo a bad version, and a watch would serve that version after the rollback. | No. It asks within its call, for the pin and not for a change, which could wait. |
| What has a client been "told"? | The session's mark counts every version that it resolves. Two polling readers of one store would then each void the other's work from the background, for ever. | A second mark, for numbers that calls have returned and for the client's own commits. |
| Is work below that mark always stale? | If the latest was removed, a watch rightly gives less, and would never end. | Only if the mark rose after the work began. |
| Who keeps the node's buffer? | Finished work gave it back, so that one cancelled read leaves its neighbours room. Borrowing it again takes a hold, which no call of 0 s outlasts. | A watch keeps it once a second call has come. |
| How does a rank catch up with its replica? | It asked by number, which needs a fresh answer, so a polling group would drop that work at its next call. | The version is *preferred* under the rank's own selector, and the next poll continues it. |

A subscriber also took a hold, with 0.5 s of patience, to learn the tensors of a version that didn't fit its reader. The reader now tells it.

## The checkers

Both take a watch to begin with its first call, and change nothing else. Each client's answers still may not fall, which is the rule about being told; their pollers now call `latest` between
polls to test it. A hold with `after=` keeps nothing between calls, so it is judged as before. The simulation had no short calls, and now has.

## Cost

A poll of a pin whose timeout is shorter than one hold gets no version, and its error says so. A poller that asks for `latest` between polls starves while staging outlasts the gap between versions.
