# Repair under steady syncs leaves one copy for long

## Open

**Found by** a tester (a model).

**How it showed.** Three stores on links of 30 Mbit/s had a model of 256 MiB, and one lost its disk. Under steps of 2% with no break, the last extent had two copies again after three to six times as long as on an idle cluster, which was over a minute. The oldest version stayed unsaved for as long. A second fault in that time loses versions. Repair always ended. A later run on three busy cores took 46 s, against 27 s with no syncs.

**Cause.** Repair gives way to syncs and keeps a fifth of the time, however few copies are left (`give_way` in `crates/store/src/repairer/sources.rs`). Meanwhile each new version adds to what it must copy. [An earlier fix](repair-gives-way-at-each-failed-step.md) covered only the steps that fail.

**Proposed fix.** Give an extent that has one copy at least half of the time, ahead of saving and compaction.

**Test.** None. It shows only as a ratio of times. The fix needs one in the simulation.
