# Stores took commits on their old folders below absent disks

**Found by** an independent tester of disks and mount points (a model).

**How it showed.** Folders had been copied to data disks. When those were late, the stores ran on the originals, and the disks then hid their commits.

**Cause.** Only new ids were checked against the sites in the catalog.

**Fix.** The leader also refuses a known store that lacks its own disk.

**Test.** `test_a_store_refuses_its_old_folder_below_its_absent_disk`, in `python/tests/faults/test_absent_disks.py`.

**Cost.** A store that is moved off its disk on purpose needs another path.
