# A second restore gave the numbers of the first again

## Found by

An independent tester of the operator's tools (a model).

## How it showed

One backup was restored twice, each time with its force. Both times the numbers went on from 1000000000001, with other contents. After a restore from before two forces,
the stagers had seen a later era, and refused the catalog for good.

## Cause

A force opens the era after the last that its log or any store knows, and the restore took all of those back.

## Fix

The guide's restore leaves each node's `seen` files in place, so the force passes every era since the backup. It starts the forced voter last, so that it hears the others.

If every node has lost those files, as with snapshots of whole machines, the second restore is the first over again, and only the clock differs. So a force starts as far into its band as
milliseconds have passed since 2026 began. The ids of writer groups had the same fault, and start as far into theirs. The floor is computed once and saved in the force's snapshot, so no
old entry replays differently.

## What else was weighed

| Option | Why not |
|---|---|
| Take the era itself from the clock | 9,000 eras must last for decades, and two restores can be minutes apart. |
| Leap to Unix microseconds | 16 digits, and the bands no longer tell one force from the next. |
| A random start in the band | Half of all second restores would go below the first. |
| Use the clock only on a copied folder, or on an old one | A snapshot is no copy, and a survivor's log may be as old as a backup's. |
| The births of the restored files | They are the clock again, and a snapshot keeps them. |

## Test

The recipe trial `folders_on_data_disks_are_restored_twice_then_the_leader`, and
`test_a_backup_that_is_restored_twice_keeps_its_last_commit_and_gives_no_number_again`, with and without those files. Without them it had demanded the second band, which no node
can know of, and now demands numbers above all of the first restore's. The arithmetic is in `forces_on_one_backup_start_as_far_apart_as_their_clocks_and_stay_in_their_band`.

Tests that expected 1000000000001 after a force now expect one more than the status's floor, and check that floor's band.

## Cost

The first number after a force isn't round, so a job that gives `version=` must look its offset up.

## Limits

With no witness, the clock is all there is. Two such restores can still meet if the first gave over 1,000 numbers a second, as an explicit `version=` can, or over four group ids a second, or if
the second's clock reads nearly as the first's did. A restore from before two forgotten forces gives new numbers, but lower ones than the second of those.
