# Voters run on their old folders below disks that `/etc/fstab` doesn't list

It is what remains of [the same bug with planned disks](old-folders-below-planned-disks.md).

**Found by** an independent tester of the operator's tools (a model).

**How it shows.** The nodes are copied onto data disks, which are mounted over the originals by a script or a mount unit. At a boot without those disks, they run on the originals.
`latest` goes back, and numbers are given again.

**Cause.** The originals are the very files that the nodes last wrote there, so they pass for folders that were only restarted. All that knows of the later commits is on the absent disks.

**Why the node can't tell.** Take two histories. In one the stopped nodes are copied to the disks as a backup, and boot without them: they must run. In the other the copies run first: the originals must stop.
Unless a running copy changes something outside its own disk, both boots see the same bytes, times and mounts. So no check at the start can be right in both, and any fix needs a write that outlasts the disk's absence.
A node that wasn't moved is such a place, and stops the old catalog already. If all were moved, these remain. None was built.

| Place | Why it fails |
|---|---|
| The originals | Reaching below a mount takes `CAP_SYS_ADMIN`, which neither the systemd unit nor a container gives. |
| The runtime folder | A boot empties it, and the fault comes with a boot. It would pass the test, which has no boot, and help nobody. |
| The user's home | The unit hides it, and a container's doesn't last. |
| The URL's file, or `node.toml` | The unit makes `/etc` read-only. |

The first and the third would help a node that root starts by hand, and leave the others as they are. Reading systemd's mount units would cover those, but no script. A second folder that the operator names would be an option, and no safer than a line in `/etc/fstab`.

**What to do.** Delete the originals after a move, or list the disks in `/etc/fstab`.

**Test.** `test_no_number_is_given_again_on_old_folders_below_disks_that_are_not_planned` in `python/tests/faults/test_absent_disks.py`, which is expected to fail.

## How it ended

By a rule: [only an operator makes a folder a member](../formatting.md). `test_no_number_is_given_again_on_the_originals_below_absent_disks`, in `python/tests/faults/test_late_disks.py`, replaces the tests above.
