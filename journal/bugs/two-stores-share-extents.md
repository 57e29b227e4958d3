# Two stores could share one folder of extents

## Found by

An independent tester of the operator's tools (a model).

## How it showed

Two nodes whose `extents/` were links to one folder both started, and `status --check` passed with both copies on one disk. By reading, each also takes the other's files for its own at its next start, and may free them. The tester's run lost nothing.

## Cause

Only the node's own folder was locked.

## Fix

A store locks `extents/` as well. A link gets a `lock` file too, which reaches other machines through a network file system. If that file can't be made, the store warns and starts, since a read-only or damaged disk may have last copies. No network file system was tried.

Giving a mount point that file too failed a test: it is open for writing, so `mount -o remount,ro` was refused. So a mount point gets it only if the table of mounts gives it the type of a network file system, or of one in user space. That was tried with a made-up table. A mount whose locks stay on one machine gets only the warning, as behind a link.

## Test

`test_a_second_store_is_refused_a_folder_of_extents` and `test_a_store_is_refused_a_network_folder_that_another_machine_has`, in `python/tests/faults/test_foreign_extents.py`.

## Cost

Of two stores that shared a folder, the second no longer starts until it has its own. A network folder can't be made read-only below a running store.
