# A reader of a removed version was listed as current

**Found by** an independent tester of launches (a model).

**How it showed.** After `rm` of the newest version, `reshard readers` called its reader current, and 0 behind.

**Cause.** The list compared with `>=`.

**Fix.** Only the newest version is current. A reader above it is behind, by no number.

**Test.** `test_a_reader_of_a_removed_version_is_not_current`, in `python/tests/test_replica_readiness.py`.

**Cost.** None.
