# Two voters with old disks gave other bytes under one number

## Found by

The documents admitted it.

## How it showed

Two of three voters were restored while the third was behind. They elected a leader that lacked a commit, and its number was given
again.

## Cause

Recovery allows for one old disk at a time. With two, no voter has the commit, so no rule among voters can notice.

## Fix

[Naming each leader's entries](named-reigns.md). The stores have seen the commit. A leader whose electors included a restarted voter
asks them before it answers anything, and stops if it lacks what they have seen. An operator then forces a majority, and the numbers
leap.

## Test

`voters_with_old_disks_answer_nothing_that_a_store_knows_better_until_they_are_forced`, in the voter simulation.

## Cost

The commit is still lost, since every copy of its entry is gone. If no store that heard of it can be reached, or the voters are
restored within half a second of it, only clients that saw it notice.

## Still open

While every store is down, such voters give a new client their old `latest`. Waiting for a store would stop a cluster whose stores come
and go with its jobs. `test_restored_voters_give_no_old_latest_while_every_store_is_down` shows it.
