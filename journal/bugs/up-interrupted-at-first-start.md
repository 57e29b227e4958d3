# An interrupted first `up` spoiled its folder

**Found by** an independent tester of the latest changes (a model).

**How it showed.** After Ctrl-C or a kill while the first `reshard up` made its folder, every later `up` there failed with "node-0/catalog already belongs to a voter".
It came once in 27 rounds of random kills, and three times of three when aimed. The folder has no data yet, and deleting it helps, but the error didn't say so.

**Cause.** `crates/cli/src/up/folder.rs` took a missing `up.json` for an empty folder, but wrote that file last, and `create_cluster` refused its own leftovers.

**Fix.** A log on which no voter has run may found a cluster again, also for `init`. If the first node has such a log and there is no second node, `up` deletes the URL files that it had written, and begins again.

**What else was weighed.** A missing `up.json` is not enough, since a folder with data may have lost it. A mark that is written first and removed last would do, but the log says the same, also in folders that are already spoiled.

**Test.** `test_up_starts_in_a_folder_that_a_killed_up_had_begun` and `test_up_leaves_a_cluster_that_has_lost_its_record_as_it_is`, in `python/tests/faults/test_first_start.py`.

**Cost.** None.
