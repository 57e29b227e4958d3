# A mounted subvolume counted as absent

**Found by** an independent tester of disks and mount points (a model).

**How it showed.** No new node started below btrfs `subvol=home` at `/home`.

**Cause.** Every mount whose root had the name of its mount point was taken for a folder bound onto itself.

**Fix.** It must also be that very folder of the mount below it.

**Test.** `only_a_mount_that_shows_the_folder_below_it_is_no_disk`, in `crates/node/src/folder/mounts.rs`.

**Cost.** None.
