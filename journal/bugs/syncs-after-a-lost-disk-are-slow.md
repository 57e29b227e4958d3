# The syncs after a lost disk are slow

## Open

**Found by** a tester (a model), in one run of the main job on 96 machines with release 0.7.

**How it showed.** The two syncs of 2% after a store had lost its disk took 8.7 and 9.6 s, where others took 3.5. Their commits took 7.7 and 8.1 s. No byte was wrong, and no read failed.

**Cause.** It isn't proved. Two other stores logged their disks as slow during those commits, while repair was copying. Repair also logged "can't be repaired" for extents that were sound.

**Proposed fix.** First trace those stores' disks. If repair fills their queues, bound what it has in flight on a disk while a commit waits for that disk.

**Test.** None. It has shown only by times, at full size.
