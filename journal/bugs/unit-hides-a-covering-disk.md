# Under the systemd unit, a disk over a stopped store went unnoticed

**Found by** an independent tester of the stores (a model).

**How it showed.** First disks were mounted over two stopped stores whose folders were bound onto themselves, as the unit does. Both joined empty, and a pinned version was `NotFound`.

**Cause.** The leader knows a covering disk by a mount point that lies lower than before. The bind had given the folder that mount point all along.

**Fix.** A store reports the mount point of its disk, by [the one rule](late-disk-move-regressions.md) for folders that are bound onto themselves.

**Test.** The case `bound` of `test_a_version_outlasts_first_disks_that_are_mounted_over_stopped_stores` in `python/tests/faults/test_absent_disks.py`.

**Cost.** None. The guard holds once the store has run with this release.
