# One slow disk delays a large step

## Open

**Found by** a tester (a model), in one run of the main job on 96 machines with release 0.7.

**How it showed.** With one store's disk slow, a step of 30% took 18.9 s instead of 13.5, of which the commit took 17.2. In that run, which had no pause between versions, they were saved after 67 s at the median and 131 s at worst.

**Cause.** It isn't proved. In that sync the stores wrote 84 GB, of which only 28 GB were its deltas, so compaction ran on many of them beside the commit.

**Proposed fix.** Put compaction off on a disk that a commit waits for, unless the commit needs the room.

**Test.** None. It has shown only by times, at full size.
