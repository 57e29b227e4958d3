# Only an operator makes a folder a member

## The problem

An empty folder is either a new disk or the mount point of one that comes later. A copy is either a move or an old backup. Release 0.4.0 guessed which, from
`/etc/fstab`, the mount table, btrfs subvolumes, links and the depth of paths, in some 900 lines. It even moved its files onto a disk that was mounted over it.
Each fix found another layout, and four bugs stayed open in which acknowledged versions read as lost or numbers were given twice.
[The last of them](bugs/old-folders-below-unplanned-disks.md) shows two histories with the same bytes, times and mounts that need opposite answers. So no guess can be right.

## The rule

`reshard format` labels the folder, `extents/` and `catalog/`. A store or a voter without matching labels waits. A copy waits for `--restored`, or for `--moved`, which needs
the mark that `reshard retire` left in the original before it was copied. That mark is the write that outlasts a disk's absence, for which the old bug had found no place.

The price is that a replaced disk isn't refilled until somebody says so. Repair onto the other stores is still automatic, so redundancy doesn't wait. `--scratch` is the operator's word given in advance.

## Choices

Nothing here is on a sync's path, and nothing was timed. The options were weighed by the histories that each gets wrong.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Exit or wait? | Wait, live and unready, holding no lock. | A pod that exits can't be reached by `format`, and a late disk would need a restart. |
| What must match? | Cluster, node, and a serial for each part, which the folder's label lists. | With cluster and node alone, a replaced `extents/` that turns up again hides its successor's commits in silence. With one serial for the folder, an interrupted `format` leaves a sound log looking like an old disk. |
| How does a store know a copy? | Each label file holds its own time of birth and handle. | `log.origin` covers only voters, yet two stores' originals below absent disks lose versions too. A directory's birth survives emptying and refilling it. One separate witness file makes a single lost file stop a node. |
| How are labels replaced? | In place, one file after the other, a damaged one first. | A rename gives a new birth and needs a free inode. The second file already makes the write atomic. |
| How does deleting `log.origin` stop vouching? | The label shows the copy, and remembers a restored log until that has caught up. | Treating a missing file as a copy stops a sole voter after one flipped bit, or a crash before the file is made. |
| A log that has only lost its count? | It catches up by itself, as before. | Damage to the last commit does that too, and damage must need no operator. |
| Who checks for last copies? | The command asks, and the leader checks again when the store joins. | The command alone is blind while there is no leader, and `--dir` doesn't know its address. The leader alone would let `format` report success. |
| When does the leader believe the other holder? | Once it has sent a heartbeat after the newcomer's first. | A store counts as alive for seconds after it is wiped, so two that are wiped together would vouch for each other. |
| A wiped voter's seat? | `format --voter-id`. | Finding it by address needs a leader, which is what is missing. `node --voter-id` stayed in settings files, where it was a format in a start script. |
| Writing through descriptors | The store uses `openat`. The log and small files use paths below `/proc/self/fd`. | Changing every signature in the Raft crate gains nothing more. Messages turn those paths back into names. |
| Who may format by address? | An admin. | A waiting node knows no revocations, and node credentials lie on every store's host. |

## Wrong guesses

- A new store was first on trial whenever `extents/` got a new label. A restored backup has files that may be the very copies, so only an empty part is on trial.
- Asking whether a part has a log failed on a log with a bad inode, so the node stopped where it used to set that aside. The guide's trial with bad inodes found it.
- `--moved` was going to refuse the original. But a folder that is retired and then renamed is the original, and calling a move off needs it too.
- A log in which no voter has run counted as data at first. It can't be out of date, so plain `format` takes a copy of it, and the Kubernetes example needs no init container.

## What it can't tell

A snapshot of a whole disk, and a copy on a file system with neither times of birth nor handles, pass for the original. So does a folder that is forged into an earlier release's, which is how
the tests stand in for snapshots. An operator who gives `--moved` to two copies has two originals.
