# A clean stop filled the disk with the deltas of deleted versions

**Found by** an independent tester of the core (a model).

**How it showed.** Four retained versions with `durability="memory"` needed 74 MiB, and two stores had `--disk 88MiB`. Both were stopped with `SIGTERM`, and all four versions were lost.

**Cause.** A store with plenty of memory has no reason to compact, so its chains kept the deltas of deleted versions. A stop wrote them oldest first, and the live ones found the disk full.

**Fix.** A stopping store first saves without touching its headroom. If that meets a full disk, it drops the deltas that are kept for readers, folds each chain onto the disk at its oldest
live version, and then saves the rest.

**What else was weighed.** Folding at every stop would slow the usual one, where all fits. Comparing the unsaved bytes with the free space beforehand would miss stores that share a disk and stop together.

**Test.** `a_stop_saves_the_live_versions_although_the_deltas_of_deleted_ones_do_not_fit`, in `crates/store/src/chain_tests.rs`.

**Cost.** Such a stop writes the bases twice. As with versions on the disk, a fold needs room for one more extent.
