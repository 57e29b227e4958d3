# Checking coded bytes, spare keepers and steps

An independent tester (a model) recorded what clients sent and got back while nodes failed, and judged that record against the promises. It found no loss and no wrong answer. It traced [the last record's](checking-streams-and-late-saving.md) two stray alarms, and fixed a part of one.
The last two runs had the code of "Link the known issue of many slow keepers to its design". The others had code that was up to 35 minutes older, without "Keep an extent's copies in one form".
The record had four cores of a machine whose load was 150 to 300, so no time here is a measurement.

## What is promised about the new paths

| Path | Promise | How it was judged | Times |
|---|---|---|---|
| [Coded links](coding-whole-bytes.md) | Reads are exact. | Weights look like bf16, f32, f16 or FP8, or are noise, and change their form with each dense step. The kernel's counters showed 0.68 to 0.86 of the bytes on a link. The count is that of whole reads of over 1 MiB. | 2,962 |
| [Coded files](coding-on-disks.md) | A saved version has two whole chains, and two coded copies are the same. | The stores were stopped, and their files read by a decoder that shares no code with the product. The count is that of coded files in all such looks. | 2,854 |
| Files of release 0.6 | They open whole, and take deltas. | That release founded the cluster and trained, and a pin kept one of its versions. The count is that of its large files in those looks. | 795 |
| [First copies](first-version.md), and holds that repeat no announcement | An uncommitted version is invisible. | In a model of 288 MB, eight of nine ranks published other bytes, and were then fenced. | 17 |
| `load` through a node | It is exact, or leaves no version. | Half of the calls have short timeouts. | 362 |
| [Spare keepers](spare-keepers.md) | Reads at a far site are exact. | Half of its hosts were killed at once. | 7 |
| [A paused node](paused-node.md) | Its readers go round it. | It was paused for 1.5 to 12 s. Progress was judged only in the run with no other fault. | 11 |
| [`step:N`](naming-by-step.md) | It gives that step, and is a conflict if several versions have it. | Holds, fetches and loads, beside reverts and trainers that go back | 985 |
| [`diff`](diff.md) | It counts exactly. | The counts were made again from the trainers' data. | 938 |
| The archive | A version that was pushed or is listed comes back exactly. | The bucket was paused too. Versions were restored once the stores had nothing of them. | 33 |

## The record

There were 14 runs on 10 to 13 hosts, with five voters. They had 257,707 calls, 5,606 commits, and 37,303 reads whose bytes were compared.
The 174 faults were of 32 kinds: kills, pauses, cuts, thin links, limping leaders, and wiped, damaged and full disks.
Only larger models have extents of 4 MiB, so three further runs had 288 MB, with 95 commits under 27 kills, 9 pauses, some cuts and the damage of 54 coded files. All 574 comparisons were exact, and all 56 flipped bits were noticed.

**The checker can fail.** It caught 54 of 55 lies that were planted in one record, and all 50 in another. Nine kinds of lie are new. The one that it missed moves a claim by 4 s, which probably left that slow record true.

## The alarms

| Alarm | Verdict |
|---|---|
| In three of the first five runs, extents kept one copy and versions stayed unsaved for over 60 s, with all stores up. | Real, and [fixed in part](bugs/repair-gives-way-at-each-failed-step.md). No later run had it, but those had other seeds and less damage, so that proves little. |
| A store had 68 deltas on a chain. | The checker's fault. A pin keeps an old base, and a far reader that is behind keeps the deltas above it, while the bases between go. No version is read that way. With no fault at all this gave 95 deltas, while listed versions had at most 23. The rule now counts the chains that are read or take deltas. The last record's 67 had no far site, so the same cause is only likely there. |
| In five runs, waits of 8 s or short polls got nothing, though a newer version existed. | Probably the load. Where it was looked up, whole reads of 5 to 7 MB took 2 to 8 s before and after. Not proved. |
| No push to the archive ended within 8 s in one run, which left nothing to restore. | Uploads give way to syncs, and those never stopped. Later runs allowed 45 s. |

## Not covered

- Faults that destroy data were few, since each waits for a healthy cluster. Only the large model had parts of its coded files overwritten.
- How many bytes cross to a far site after it has lost hosts.
- Engines, the torch layer, forced majorities, racks, three copies and quotas.
