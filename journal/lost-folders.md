# Lost folders and damaged logs

## The problems

Three voters were started with `catalog/` mounted read-only. All three said that their log was damaged, and to empty
the folder. An operator who obeyed would have erased every log and every extent of a sound cluster. The code mapped
every error from redb, but for a taken lock, to damage.

The default `reshard up` was stopped, one node's folder was deleted, and `up` never came back. The two survivors had
just started, so an election needed all three seats ([voter recovery](voter-recovery.md)). The third node had a new id,
and a new id gets a seat only from a leader.

## What counts as damage

Damage is now a short list, and anything else stops the node with the system's own words and moves nothing.

| Failure | Counts as |
|---|---|
| A failed checksum, a missing table, a short file, a panic in redb, a database behind its mark | Damage |
| `EBADMSG` or `EUCLEAN`, with which ext4 and XFS report a bad inode | Damage |
| `EIO` | Not damage. A detached disk or a lost NFS server gives it for a sound file. |
| Read-only, no permission, full, out of descriptors, locked, a later format | Not damage |

## A voter with a damaged log

| Option | Why not |
|---|---|
| Refuse to start, with better advice | One flipped bit would still need a person, and would still stop `up`. |
| Start a new log under a new id | The id is the store's too, so its extents would count as lost. After a power cut, three voters would elect nobody. |
| Separate ids for the voter and the store | A new format, and the same stall. |
| **Move the log aside and keep the id** | Chosen. To the others this is a disk rolled back to nothing, which the recovery rule covers. |

Nothing is deleted, so a wrong verdict costs no log. A voter that knows no other leaves its log in place and stops,
since it has nobody to recover from.

Keeping the id has a price. A voter without a log now votes, where a wiped one doesn't, so it is the one old disk that
the rule allows. Two at once would have elected the third, however far behind it was. Unlike a rollback, a missing log
is plain to see, so two voters with no vote on record don't count each other's answers. The founding is the exception,
since nobody has voted then. `two_of_three_that_have_lost_their_logs_elect_nobody` checks this.

## `up` and the lost folder

The first plan was general: if another id answers at a seat's address, that seat's disk is the one fault, so believe the
other two. It holds if only one disk is ever old or lost. But the voter simulation already overlaps a wipe with a
rollback, and the group survives that today. The plan would turn this stall into a lost commit, in every cluster of
three. It also does nothing for two voters, where Raft itself needs the lost id's vote. It was dropped before it was built.

| Option | Why not |
|---|---|
| Believe the survivors when a seat is vacant | See above. |
| Any blank node takes the id listed at its address | The old voter may have moved and be cut off. Two nodes would have one id. |
| `up` forces a majority on the newest log | It ends writer groups and holds back numbers, for a fault that lost nothing. |
| `up` notes a clean stop, and trusts the logs after one | It doesn't help after a kill. |
| `up` keeps the ids in `up.json` | Existing clusters don't have them, and a wipe while it runs changes them. |
| **`up` reads the ids from the newest log** | Chosen. It knows that a port is always the same node's. |

An operator can know the same, so the means is a flag, `--voter-id`. It replaces `force-majority` as the way out for
three voters, and loses nothing. With it the lost disk is the one old disk, so a rollback of another at the same time
can lose a commit.

Fifty clusters made by the previous release's `up` came back with all their versions and the next number: 2, 3 and 5
nodes, each voter's folder deleted or its log or `node.json` destroyed, after SIGTERM and after SIGKILL. Two of the fifty had
first been started again by that release, and were stuck under a new id.

## A folder that goes while the node runs

The node kept writing its log to a deleted file, and kept listing its extents. It now looks at three paths once a second,
off the path of any sync, and replaces its own process when one is gone at two looks in a row. Acting at the first look
would race the `rm -r`. Exiting would have needed `up` to restart nodes, which it promises not to do, and starting over
inside the process would have left threads and budgets behind.

## `node.json`

A checksum and a second copy were considered, but existing folders have neither. A voter's log names its owner, and the
URL names the cluster, so the record can be made again. A flipped digit leaves valid JSON, so an id that is one digit from
the log's or the URL's counts as damaged. A store that doesn't vote has no second source, and joins under a new id.

Taking the id from the log opened a hole: a `catalog/` copied from another voter into a new folder would make its twin.
That is refused unless the log lists the id at this node's address.

## Bad inodes

Clearing an inode with `debugfs` showed that such a file can't be read, renamed or replaced. A log then moves with its
whole folder. `node.json` and `lock` can't, so each has a spare name that is used while the first is unusable.

## Limits

- A digit of `format` that flips upwards reads as a later release's folder, and is refused.
- If all three voters stop in the moment between a new id's first entries and its promotion, its log must be moved
  away by hand before `--voter-id` applies.
