# Who has which version

The section on "all" is superseded by [whom to wait for](whom-to-wait-for.md).

Nothing showed which worker served which version, so an on-policy trainer couldn't know when to sample again. The hard part is not the list, but that
`wait_applied` must never return wrongly, with state that is kept out of the log.

## A report is never proof

A reader that reported 41 may since have begun to write 42, gone back to 40, or been cut off.

| Option | Verdict |
|---|---|
| Trust the last report | Wrong for as long as a partition goes unnoticed. |
| Have a reader wait for the leader's receipt before it writes | Right, but it puts a round trip in every pause, and stops readers that are cut off. |
| A page of shared memory between a reader and its node | Right on that hop only, and no help to readers without a node. |
| **Call the roll once the reports look sufficient** | One more round trip for the waiter, and nothing for the reader. |

The call goes all the way to the reader's process, and the answer carries the leader's term and the call's number. So the start of a write only raises a counter
under a lock, and wakes nobody. The price is that a paused reader never counts, though its arrays can't have changed. A wait with `count` rests on nothing but
these answers, so it is right under any leader. One call to the leader lasts at most 2.5 s, which bounds the age of an answer.

## "All" needs the list to be complete

| Option | Verdict |
|---|---|
| Put openings and closings in the log | Exact, but each short-lived reader would write to three disks twice. |
| A new leader waits a few seconds for everyone | It misses readers that were cut off together with the old leader, which is the usual partition. |
| A new leader waits as long as silence is borne | Right, but every election would stop a training loop for 40 s. |
| **Voters copy the list twice a second, without versions, and save it** | A new leader starts with every reader, as yet unheard. The copy changes only when readers come or go. |

A new leader still waits 8 s for readers that opened too late for its copy, unless the cluster is new. What remains is a reader that the new leader's copy lacks
*and* that is cut off. The copy is older than half a second only if that voter couldn't reach the last leader. Each question also takes a read barrier, since a deposed
leader doesn't know who has opened since.

A silent host can't be told from a dead one. Holds keep theirs for an hour, but that costs only disk, and here a lost machine would hold up every wait. Readers get 40 s,
like a writer rank that the others wait for. Known deaths count at once: a node sees its reader's socket close, and a process without a node keeps a lifeline.
The 40 s, and the copy's age, [gave wrong answers](bugs/paused-reader-leaves-the-list.md), so readers now get the hour too.

## One reader, two ways

A reader whose node dies or is silent for 5 s reports straight to the leader, and goes back when the node answers. The leader gives a reader to whoever
brought its highest sequence, and only that reporter can close it. Two things would each have dropped a live reader, and so let a wait return:

- A reader that hung up on a paused node would look dead to it on waking. So it keeps that connection.
- A node that withdrew readers when its tasks were dropped would do so on every clean stop. So only a hang-up withdraws one.

A group's ranks each report, and the leader merges them by name. Having rank 0 report would need a collective after each apply, and would miss a dead rank.

## What it costs

All on one machine of 32 cores with a load average of 50 to 90, in the debug profile. The benchmark had 512 readers on 64 nodes, 20 tensors of 128 KiB, and 2% changed.
The table has the medians of versions 2 to 12 for each of three runs, which alternated with those of a build that listed no reader and made no wait.

| | Listed | Not listed |
|---|---|---|
| Sync, ms | 57, 122, 88 | 103, 56, 82 |
| Longest pause, ms | 5.5, 14, 9.6 | 8.7, 6.0, 7.4 |
| Processor seconds of all processes in a sync | 0.99, 1.24, 1.06 | 1.08, 1.06, 0.88 |
| Catalog messages for each version, with the roll call | 968, 982, 976 | 466, 464, 458 |
| From the last apply to the end of `wait_applied`, ms | 99, 119, 97; 172 at worst | |

The times differ by less than the noise, so this shows only that there is no large cost. Most of the wait is two of the leader's 50 ms ticks. Answering as each report comes would save those, but
it would take a pass over all readers for each report and waiter. With no nodes, the median wait was 227 ms.

With 4,096 listings in 32 processes, which set a version and read nothing:

| | Through 32 nodes | Each on a client of its own, with no node |
|---|---|---|
| `readers`, s | 0.16 | 0.33 |
| From the last change to the end of one wait, s | 0.14 to 0.19 | 0.34 to 0.41 |
| The same for the last of 256 waits, s | 0.21 to 0.24 | 0.33 to 0.47 |
| Cores that three idle voters use | 0.06 | 0.24 |
| Until all were gone after `kill -9`, s | 0.08 | 0.36 |

Twelve readers also followed 327 versions for 200 s, while nodes were killed, stopped and paused 21 times, and readers paused twice. Each logged when it applied what.
All 918 waits that returned, 345 of them without `count`, agreed with those logs.

## Names in metrics

Labels had held no user's text. An age for each model needs its name, and an alert is of more use if it names the reader. `prometheus-client` writes label values
unescaped, so a reader's name could have forged a series: we escape them. A series for every reader would be 4,096 on each voter, so each model has them for the 32
that need attention most. The alert compares a reader with the version that was newest ten minutes before, since in a fleet that syncs often someone is always one behind.
Both alerts fired in a real Prometheus, with their times shortened, and neither for a pinned or a current reader.
