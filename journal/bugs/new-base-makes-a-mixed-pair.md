# A new base of an old version made a mixed pair

## Found by

Reading the limit that [an earlier fix](repair-makes-a-mixed-pair.md) had left in the guarantees.

## How it showed

Release 0.6 published 16 models of bf16 weights. After the upgrade and one more version of each, 7 of the 32 bases were coded files of versions from before the upgrade.
Where the other holder has compacted the same version before the upgrade, its file is plain. Such a pair needs each 64 KiB right in one copy, where two files of one form need each 4 KiB.

## Cause

A store that made a whole file from deltas, from an archive or from a rescuer's bytes chose its form by the bytes alone. It can't see what the other holder has.

## Fix

The form follows from the extent's name too. When the catalog rises to the third feature level, it notes its last writer group. Extents of that group and earlier ones stay plain on every store, and only later ones are coded.
Stores hear the number in the answer to each heartbeat. Until the first, a store puts off a new base or a copy from an archive whose bytes would shrink. Nothing is freed or committed without a leader anyway.
No released format changes, and an old chain still becomes coded at its first compaction of a new version.

| Option | Why not |
|---|---|
| A new base is plain if the old one was | Old chains would never be coded. And where one holder has compacted a state that didn't shrink, and the other has passed it over, the two would differ from then on. |
| Each store notes the last group that it has when it is upgraded | A store that gets an old chain from repair has no such note. |
| A mark in each new seal | A seal that is pieced together from damaged files would lose it. |

## Tests

`a_new_base_is_coded_only_if_its_group_is_known_to_be_from_after_the_upgrade` and `stores_hear_of_the_last_group_from_before_the_third_level`. The upgrade of the 16 models was run again by hand.

## Cost

An old version that is compacted after the upgrade takes the room that it took in release 0.6.
A store whose coded bytes fail [their proof](../coding-on-disks.md#the-proof), as its memory is failing, still writes that one file plain. So the search in a mixed pair stays.
