# The simulation's judge misses damage to a compacted base

**Found by** the simulation, on seed 40 of an intermediate commit.

**Symptom.** "Extent 4 of publish 13.3 is committed, and would be lost with one host", with no fault counted for that extent.

**Cause.** The judge was wrong, and the store right. A listing of the files showed that the fault had spoiled a base which compaction had just made. The base that it replaced was still on the disk, and sound.
So the extent could still be rebuilt, and the judge counted no fault. Once the old file was deleted, it expected two copies, where one is promised after a fault.

**Fix.** Every file that a fault spoils counts as a fault on its extent. That seed then passed on the same commit.

**Test.** None of its own: the seeds have shifted since.

**Cost.** None.
