# A voter that a quota kept from writing restarted its node again and again

## Found by

An independent tester of copies and restores (a model), as a lead.

## How it showed

With a limit on the size of its files, a voter failed to write its log. Its node restarted in place every 2 s, and so did its store.
That limit stood in for a quota, whose error is treated the same. No real quota was tried.

The lead was that the node exits, also on a disk without free inodes. Neither showed. On a tmpfs without inodes the node ran on, and came back
from a restart, but it [couldn't mark its folder anew](live-backup-restored-after-a-crash.md) or save its file `seen`.

## Cause

The node took 4 MiB of free space in `statvfs` for room, and that knows nothing of such limits.

## Fix

The node no longer restarts for room. It [opens only the log again](voters-wait-for-room-for-ever.md), and the pause before that doubles from 2 s to 16 s while the voter keeps failing.

A test write was weighed, but can't tell either: a limit on the size of files stops a large log and lets a small new file pass.

## Test

`test_a_node_runs_on_while_a_limit_keeps_its_voter_from_writing`, in `python/tests/faults/test_full_voters.py`.

## Cost

After a quota is raised, the voter may take 16 s to return.
