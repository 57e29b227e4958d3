# A store that had filled its file system never compacted again

**Found by** an independent tester of the core (a model).

**How it showed.** Without `--disk`, 2% steps of a 128 MiB model filled a file system of 170 MiB with the deltas of deleted versions. Every later publish was `Full`, also after `retain=1` and a restart.
The same happened at 28% use on an ext4 with few inodes.

**Cause.** [An earlier fix](full-of-deltas-never-compacts.md) kept room for a new base only within `--disk`. On the file system a fold could take half of the reserve, which is less than an extent below 2 GiB. Inodes weren't counted.

**Fix.** Other writes leave enough of the file system for one base, and 8 inodes, of which compaction and repair may take 4. A write that is refused for either folds chains until it fits.
A count of 0 free inodes is taken for unknown, since some file systems report that.

**Not covered.** A quota that `statvfs` doesn't show needs `--disk`. A store that an earlier release has filled needs room for one extent once. Above a pin, a chain is folded only if that frees bytes, however many inodes it would free.

**Test.** `test_a_store_that_fills_its_file_system_compacts` in `python/tests/faults/test_chains.py`.

**Cost.** A store with deltas on a file system under 2 GiB holds up to one extent less.
