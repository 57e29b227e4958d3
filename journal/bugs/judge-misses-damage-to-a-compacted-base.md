# The simulation's judge misses damage to a compacted base

**Found by** the simulation, on seed 40 of an intermediate commit.

**Symptom.** "Extent 4 of publish 13.3 is committed, and would be lost with one host", with no fault counted for that extent.

**Cause.** The judge was wrong, and the store right. A listing of the files showed that the fault had spoiled a base which compaction had just made. The base that it replaced was still on the disk, and sound.
So the extent could still be rebuilt, and the judge counted no fault. Once the old file was deleted, it expected two copies, where one is promised after a fault.

**Fix.** At first every file that a fault spoiled counted as a fault on its extent, and that seed passed. A reviewer (a model) saw that this also counts files which the store has freed, and so excuses too much.
With that undone, seed 3 of the far sites failed in the same words, a second after a fault on that machine's bases. Now such a fault counts only from the moment at which the machine can no longer give a state that it lists,
and only if the spoiled file is of that state or of one below it.

**Test.** None of its own, since seeds shift.

**Cost.** None.
