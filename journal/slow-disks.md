# Disks that are slow or hang

## The problem

A node whose disk hangs is alive. It sends heartbeats and keepalives, so nothing gave up on it.

| One disk of five or six | Before | Now |
|---|---|---|
| Syncs hang, whole versions | Every commit was delayed, and `status --check` passed | 2.25 s for one commit, then 0.08 to 0.10 s (0.14 s before the fault) |
| Reads and syncs hang, 2% steps | No commit in 140 s | 2.4 s |
| Only syncs hang, 2% steps | | 2.6 s |

Those are single runs of a development build, on a machine that was busy with other builds. In the second row the third store asked the hung
one for the chain, got keepalives for ever, and held a lock that every other hand-over of that extent needed.

## Who notices

| Option | Why not, or why |
|---|---|
| The writer shuns a store that has lost a race | The race starts after 5 s on a chain, and must, since a third store has to copy the chain. Each rank learns alone, and again when it forgets. Nobody can name the disk. |
| The leader marks the store, and writers hear it | Two more hops, and it fails when the leader is the sick one or is out of reach. |
| **The store times its own calls, and refuses at once** | Chosen. A refusal costs one round trip, and takes the path that every other failure takes. The leader is told too, for the status and for repair. |

A refusal must not stop a cluster whose only other store is slow. So a writer that has tried every store asks again, and *insists*.

## What counts as slow

A fixed limit is wrong. In the first version of a large job, a store has hundreds of megabytes on their way to a healthy disk, and a write takes
seconds. Calling that slow would move chains and send bytes twice, on every store at once. So each call is allowed the time that the most bytes
in flight during it need at 50 MB/s. The price is that a disk which hangs under a gigabyte of writes is noticed after 20 s. The writer's own race
covers that case.

| Sign | Taken as | Why |
|---|---|---|
| One write is 1 s late | Suspect: only extents on no chain are refused | They can go elsewhere for nothing. Moving a store's chains for a hiccup costs far more than the hiccup. |
| A test write after that is late too, or any call is 2 s late | Slow: all puts are refused, and a stuck read fails | It leaves 3 s of a commit's 5 for the hand-over. |
| A call is 10 s late | Hung: the store counts as silent | Its copies can't be read, so they are repaired like those of a dead store. |

At first only a write that had returned could make the disk suspect. But a writer races a whole extent after 1 s, so the first commit was done in 1.3 s and
the second met the same disk before it was called slow, and took 1.3 s too. Now a write counts while it runs, and the writer shuns the loser of such a race.

The allowance hides syncs of 1.2 s behind large writes. So any write of over a second has the disk probed, and the probe, which is small and
comes after the burst, is judged alone. Calls age by a timer's ticks and not by the clock, so a process that was stopped doesn't blame its disk.

One stuck read fails only its own asker, since it may be one bad sector on a store that has the last copy of something else. After 16, all fail at once.

## The leader's disk

The guess was that a leader would have to hand over when its log is slow. It doesn't: openraft commits on any majority and applies from memory, so
with the leader's syncs hung for an hour, every write in the voters' simulation took under 200 ms. Only the node's store needed the rules above.
A leader's unwritten log is bounded at 128 MiB, after which its appends wait.

## What was held while waiting for another

| Held | While waiting for | Now |
|---|---|---|
| One turn for each extent's index, across all models | A source | By writer group and index. A hand-over waits 5 s for it, and then the writer sends the whole. |
| 8 hand-overs for the whole store | Any one source | 4 for each source |
| A repair's place, up to 180 s, again and again | A source that sends only keepalives | 5 s to answer, and 2 MB/s. A source that failed is asked last for 10 s, and hand-overs skip it. The last source of a repair has no limit. |
| 2 extents beyond the memory budget | An asker that is paused | 2 while they are read, and 16 while they are sent |
| Threads, without limit | The disk, after the asker had left | 64 that write and 128 that read. The thread keeps the permit, and not the asker. |
| The lock on a nameless file's checksums | The disk | Not held while reading |

## On twelve machines

An eighth of the real job at 10% changed, with four stores, on VMs of 4 cores. Each fault struck 30% into the fifth publish and stayed, but for the two pauses of 15 s. Each row is one run, on machines of its own.

| The slowest healthy reader, s | The three versions before | Versions 5 to 8 |
|---|---|---|
| A reader's host has half of its processor time | 5.0 to 5.6 | 5.5, 4.7, 4.7, 4.4 |
| A trainer's host has | 4.4 to 5.4 | 4.0, 4.3, 4.0, 4.0 |
| An owner's node is paused | 4.9 to 6.2 | 5.4, 4.5, 4.5, 4.6 |
| A host's readers are paused | 6.2 to 9.5 | 5.0, 4.9, 4.8, 5.1 |
| A slow disk | 4.6 to 5.7 | **15.3, 17.6**, 4.0, 4.0 |
| The leader's | 6.2 to 7.0 | **12.8, 37.1**, 5.0, 6.8 |
| A hung disk | 5.5 to 6.9 | **21.6, 22.5**, 5.7, 5.2 |
| The leader's | 4.8 to 5.9 | **23.0, 17.3**, 4.9, 4.8 |

The aim was 5 s once, and **the disks miss it**: they cost 6 to 30 s, twice. In the first row of disks all of that was before the commit. A delta can only be stored on its chain, so three stores must first copy and sync the fourth's 8.75 GB, at about 200 MB/s each, which is 15 s.
It comes twice because the chains that had taken their delta before the fault move in the next publish. Only a third copy of every base, kept beforehand, would avoid it. Moving the rest in the background, at once, would
spare the second delay where versions are 90 s apart; that was not tried.
