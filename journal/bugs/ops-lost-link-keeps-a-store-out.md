# A store that had lost its link to a data disk blamed a disk that was mounted

**Found by** an independent tester of a fix (a model).

**How it showed.** `--dir` was on the system's disk, with `extents/` linked to another. The folder was deleted, and the node exited with "isn't mounted" instead of joining again.

**Cause.** [My first fix for links](ops-absent-disk-with-link.md) paired the path as given with the mount of the link's target, so a lost link looked like an absent disk.

**Fix.** A link on the system's disk is followed, as before.

**Test.** `test_a_store_that_has_lost_its_folder_and_the_link_in_it_joins_again`, in `python/tests/faults/test_absent_disks.py`.

**Cost.** None.
