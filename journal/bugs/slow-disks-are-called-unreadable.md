# `status` called a version on very slow disks unreadable

**Found by** an independent tester (a model), as a lead.

**How it showed.** With disks of 4 MB/s, `status` named sound versions as unreadable. An operator may remove those.

**Cause.** By reading: such a disk counts as hung, and the copies on a hung disk counted as missing. Only a failing disk's counted as in doubt.

**Fix.** Both count as in doubt while the store runs and lists them. The health is then `unknown`, and the check still fails.

**Test.** `a_version_is_not_named_while_a_disk_that_seems_to_hang_still_lists_it`, in `crates/proto/tests/proto/restarts.rs`. It wasn't repeated on real slow disks.

**Cost.** A version whose disks hang for good isn't named until their stores are stopped.
