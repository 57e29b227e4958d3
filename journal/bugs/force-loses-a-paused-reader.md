# A forced majority loses a paused reader that the survivor hadn't saved

This is open.

## Found by

An independent tester of the readers' list (a model).

## How it showed

After `force-majority`, a paused reader was no longer listed, so `wait_applied` without `count` returned while that reader had an old version. The docs named no such exception.

## Cause

An opening is acknowledged once a majority of the voters has it. A force keeps only what one voter has, and that one may have been away when the reader opened.

## Fix

None. The forced voter does start from its saved copy, and a node that lives tells it of its host's paused readers. The loss takes a reader that the copy lacks and
that has no node to speak for it. Nothing that is left then knows of the reader until it wakes, when it is listed again.

| Option | Why not |
|---|---|
| An opening waits for every voter | No reader could be listed while one voter is down. |
| Openings in the log | The survivor's log would lack the entry too. |
| No wait without `count` for an hour after a force | It stalls every rollout after a recovery, for a reader that mostly doesn't exist. |

## Test

`test_a_forced_majority_keeps_a_paused_reader` in `python/tests/faults/test_copies_of_the_list.py`. Three cases pass, and the one with no node and a survivor that was away is
expected to fail.

## Cost

None.

**How it ended.** No wait rests on the list any more: [the caller says whom to wait for](../whom-to-wait-for.md). `test_a_wait_does_not_pass_over_a_paused_reader_that_a_forced_voter_never_knew` asserts that.
