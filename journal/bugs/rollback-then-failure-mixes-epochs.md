# A return to a checkpoint that one rank didn't show made it skip a whole epoch

## Found by

An independent tester of writer groups (a model).

## How it showed

`step` began again after 9. Rank 0's training raised at step 9, and both went back to 8. It raised again before its first publish, and both moved on. Rank 0 then skipped an epoch, and 20 of 23 versions paired two epochs, with no error.

The wider search showed that a job with a global `step` could be ended in the same way.

## Cause

[The trails](failures-in-a-row-mix-epochs.md#third-fix) were `8 | | 9` and `8 9 0 | 8 9 | 0`, with `|` for a reopening. A return was recognised only in a group in which both ranks gave a step.
The search had no rank that closes without a step, no return to the lowest next step, and no job in epochs that changes its habit between failures.

## Fix

A rank may come back, after groups in which it gave no step, at a step that the other gave in those groups. If their counts of epochs disagree with that, both are counted afresh from that step, in two cases:

- One has [leapt](level-ranks-are-ended.md#fix), which proves a return.
- No step has fallen within a group, so the job's steps may never begin again.

Otherwise a short epoch would explain it as well, and publishes raise. They also raise if a leap has left the counts different and nothing has settled them.
The steps that a rank didn't give may be an epoch's last, so up to three strides past its last step count as that epoch.

The table has 1,023,192 histories for each row: all with one or two failures, and a sample of those with three to six. They use the faults and habits of `crates/proto/tests/proto/trails.rs`.
A job counts as ended if eight more reopenings bring no commit.

| Steps in an epoch | Mixed before | Mixed now | Ended before | Ended now |
|---|---|---|---|---|
| Steps never begin again | 0 | 0 | 594 | 0 |
| 1,000 | 0 | 0 | 11,501 | 822 |
| 10 | 4,446 | 5 | 8,571 | 808 |
| 5 | 10,643 | 101 | 20,574 | 5,712 |
| 3 | 20,487 | 2,294 | 63,903 | 77,736 |
| 2 | 30,013 | 11,553 | 207,686 | 223,439 |

| Also tried | Why it was dropped |
|---|---|
| Count a close without a failure as `abandon`. | It mixed fewer epochs of two steps, but ended many more jobs, and mixed others. |
| Let the unseen steps extend an epoch whatever step the rank is at now. | It ended jobs with a global step. |
| Count afresh only if both can have moved on equally often. | It mixed about as many histories, but other ones. |

## What stays open

Every mix that the search still finds has a rank that gives no step. With epochs of ten steps, those that I looked at take three or more failures in a row at the turn, with a group in which neither rank gives one.
With epochs of two steps, one failure is enough.

## Test

`test_ranks_that_go_back_and_fail_again_at_the_turn_of_an_epoch_meet_in_one` in `python/tests/test_recovery.py`, and the search.

## Cost

Some histories end worse than before. With epochs of ten steps, 184 that recovered are now ended, mostly returns to an epoch's first steps with a second failure there.
With epochs of two or three steps, some 700 each now mix that didn't.
