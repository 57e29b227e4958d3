# Another spelling of `--dir` hid that a store's disk was absent

**Found by** an independent tester of a fix (a model).

**How it showed.** Two stores booted without their disks, and with `--dir` given through a new link. They acknowledged a version, which read as lost after the next boot.

**Cause.** [My first fix for links](ops-absent-disk-with-link.md) compared paths as they were given.

**Fix.** `--dir` is compared by its real path again.

**Test.** `test_a_store_refuses_the_mount_point_of_its_disk_by_any_name`, in `python/tests/faults/test_absent_disks.py`.

**Cost.** A `--dir` that is itself a link on an absent disk [is missed again](ops-link-on-a-third-file-system.md).
