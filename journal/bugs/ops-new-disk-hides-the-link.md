# Stores start empty on new disks that hide their links to the last copies

**Found by** an independent tester of a fix (a model).

**How it shows.** Two stores have `extents/` as links to data disks. While they are stopped, each gets a new disk over its folder. Both start, and a pinned version reads as lost. Its files are still on the data disks.

**Cause.** The catalog knows only the mount of the link's target, and the new disk isn't mounted below that.

**Tried.** Nothing was built for this case. It needs [both mounts in the catalog](ops-link-on-a-third-file-system.md).

**Test.** `test_a_store_refuses_a_new_disk_that_hides_its_link_to_last_copies`, in `python/tests/faults/test_absent_disks.py`, is expected to fail.

## How it ended

By a rule: [only an operator makes a folder a member](../formatting.md). `test_versions_outlast_disks_that_are_mounted_over_nodes`, in `python/tests/faults/test_late_disks.py`, replaces the tests above.
