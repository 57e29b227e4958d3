# An independent check of labels, recovery and the upgrade

A model that had written none of this code followed the manual and the changelog, with each node in a network namespace of its own. Every read
was compared with the bytes that its step must have. It found [one dead end](bugs/restore-labels-a-mount-point.md) and
[one needless wait](bugs/force-skips-an-old-folders-labels.md), and no wrong answer. All 38 trials of `scripts/recipes` passed.

## The upgrade from 0.4.0

The released command made a cluster of five voters and eight stores. It had deltas, pins, a moved pin, holds with and without a node, reverts, two
revocations, a credential for some models, a removed model, a removed newest version, settings for a model with no version, a drained store, an open
writer, over 600 entries so that the log had a snapshot, and a force. It was stopped once with SIGTERM, with versions in memory, and once with SIGKILL.

| Tried | Result |
|---|---|
| Each field of `ls` and `show`, apart from timings and each store's share, and the holds, groups, revocations, voters and stores of `status`, before and after | Equal |
| Reading every version, publishing deltas on top, reverting, and killing all nodes again | Right |
| The fields of format 3, read against the live types | Only the stores' sites are dropped, on purpose |
| A store that had no extents | Waits for `format`, as the changelog says |
| A folder of `up` with empty stores; one of `init` that never ran | The first runs as it is, and the second after `format` |
| Old clients and nodes against new ones, a new client against old nodes, and old nodes on new folders | Each is refused with the reason |
| A commit in doubt in a log of 0.4.0, forced by the new release | Parked with its pin |
| A force of 0.4.0 whose voter first starts under the new release | The commit in doubt gets a number, as that force had decided |

One limit can't be removed. A store of 0.4.0 kept no sign of being a copy, so its backup labels itself as an original, and a forced copy may then
lead on its word. The same goes for an old original that lies below a disk. The manual and the changelog now say so.

## Labels

| Tried | Result |
|---|---|
| Both holders start on mount points, of the folder or of `extents/`; all holders are away for 40 s, two of them with stagers at their addresses | Nothing is written. Reads time out, and are right once the disks are back. |
| `format` of those, by address and by folder | Refused without `--lose-data`. With `--restored`, the leader refuses the store. |
| A disk mounted over a running store | It waits, and returns when that is unmounted. |
| Four stores' `extents/` swapped, and then called `--restored` | The wrong guess was that each would free the other's files. None did, and all versions read back. |
| A voter's copy without `log.origin` | Waits. Only `--restored` is taken. |
| One file of a label lost, or all | Mended; or it waits, and `format` keeps its id |
| `--scratch`, wiped; and on a voter | Joins as a new store; refused |
| Three voters lose power, and one its disk | `--voter-id` gives it its seat. |

## Recovery

| Tried | Result |
|---|---|
| A force without `--lost`, with too few, or while a named voter runs | Refused with the list, or waits for that voter to stop |
| A parked delta, then 40 versions with one retained, no pins, one store drained, another lost, and a second force | It is promoted with its pin, and reads back. |
| A writer in a publish, and an idle one | Both get `Conflict`. |
| A force with only copies left | Waits, and names `reshard restore` |
| All three voters retired, copied and moved | A writer, two stagers and two clients without a node follow, the slowest in about 3 s. |

## The tests that were replaced

| Tests | Verdict |
|---|---|
| The recipes' load let the first number after any restore be lower than the last | Looser than the rule. It now allows that only on new disks. |
| A forced copy within reach of two voters: the catalog was no longer watched while they met | Looser. It is watched again, with the earlier limit. |
| A client follows a moved voter: the limit went from 5 s to the rig's patience | The limit is accepted: it was an expected failure, and the rule names no time. The test [failed 2 of 9 runs](bugs/moving-every-voter-strands-the-cluster.md#a-stager-that-knows-no-store), and its start is changed. |
| Raft's simulated history, and the chaos checker of commits | As strict: what a force had to keep must now be kept or parked. The chaos checker has lost an exception. |
| Forced entries, copied and lost folders, foreign extents, revocations, stored formats | As strict, apart from what the rules change |
| Late and absent disks, full restores | Compared by name, and read in part. The deleted cases tested the deleted guesses. |
