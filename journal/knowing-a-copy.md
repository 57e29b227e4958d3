# Knowing a copy

The vouching and the inode numbers are superseded by [formatting](formatting.md).

## The problem

[Voter recovery](voter-recovery.md) allows for one old disk at a time, since a voter can't see in its bytes that they are old. Restoring
two voters, restoring every node and starting copies elsewhere all break that rule, and all are things that operators do.

## Options

| Option | Why not |
|---|---|
| Wait for a store whenever all voters have restarted | It stops a cluster whose stores come and go with its jobs, and the stores may be restored too. |
| Leap the numbers whenever all voters have restarted | Every power cut would break programs that count on the next number. |
| Record the inode | ext4 gives a deleted file's number to the next, so `rm -r` and `cp` can bring it back. It is used only where there is neither a time of birth nor a [handle](bugs/inode-reuse-hides-a-restore.md). |
| Record the time of the last change of status | `chown -R` changes it, as Kubernetes does to a volume at each mount. All voters would pass for copies at once. |
| Have copies leap by themselves | A copy beside its original would still acknowledge commits that the real cluster lacks, and a plain move would change every number. |
| **Record when the file system made the files, and have a majority of copies wait** | Chosen. No program can set that time on Linux, and renaming keeps it. |

## The rules

1. `catalog/log.origin` holds its own birth and the database's. An empty file in `catalog/count/` is renamed at each commit, so a backup
   [also shows](bugs/live-backup-restored-after-a-crash.md) if it is written over the present files.
2. A voter whose file doesn't match is a *copy* until it has caught up with a leader, or is forced. It stays one over restarts.
3. Before it runs Raft, a copy counts no answer from another copy, or from a voter that has lost its log.
4. An election needs a voter to spare for each copy or [lost log](bugs/lost-logs-of-five-elect-a-leader.md) that it counts, where all other suspects together need one.
5. A copy never leads alone.

Rule 3 alone looked enough. But two copies of five voters can each hear the other three, and then lose the one that shares their commit.

An operator who has moved the folders knows what the copies can't, and says so by deleting the file.

## What can't be known

A snapshot of a whole disk restores the file system's own records. Take a cluster that is stopped, and snapshots of all its machines. In one
history the machines just start again. In another they start, commit, and go back to the snapshots; or they start, and the snapshots start
too, behind a firewall. The restored processes read the same bytes, the same metadata and the same messages in each, and the clock
only shows a longer pause. So they do the same in each, and a cluster that returns from a power cut by itself must return here too.

A note on another file system of the same host would show a snapshot of the data disk alone. That was not built: containers and
service managers keep no such place over a restart.

These pass for originals too:

- A backup from release 0.3, which has no such file.
- Some copies on a file system with neither times of birth nor handles.
- An original that is started again after its copy has taken over. One at a time is an old disk, and is allowed for.

## The simulation

`sim::old_copies` restores any number of 2 to 5 voters at once, under load and partitions, with no store to help. No answer may be
wrong, and the group must go on unless most voters are copies. 300 seeds passed.

## Cost

Two of three voters that are restored together now wait even if the third has everything, since it can't prove that. Moving most voters at once
by copying takes one more step. So does each mount of a file system that has no times of birth, handles or lasting inode numbers.
Each commit also renames a file and syncs its folder.
