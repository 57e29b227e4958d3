# Making parts slow, in the benchmark and in chaos

## The problem

Every fault so far was clean: a process died, or a link was cut. Real disks and hosts hang or crawl, and the product's worst stalls came from those. The
same means must work in the benchmark on rented machines, in chaos and in a test, and must leave nothing behind if the run is killed.

## A slow or hung disk

| Option | Verdict |
|---|---|
| A preloaded library | Needs a C compiler at run time, and misses the calls that `rustix` makes without libc. |
| Freezing the file system | Needs root and a file system for each node. It holds only writes, and its victims can't be killed. |
| A device-mapper delay, or a cgroup's throttle | Need root, differ between machines, and outlive a killed run. |
| **A seccomp filter that makes calls on files wait for a thread of the harness** | Chosen. No root, any folder, reads as well as writes, and the node stays killable. |

Only the last was built. The filter sits on the thread that starts the node, so a restarted node has it too. It doesn't hold `open`, `rename`, `stat` or
page faults, which a real hung disk may.

## Half a processor

A cgroup's quota would bind only when a host wants more cores than it allows, which on one large machine is seldom. A guest whose host is overbooked loses
time on all its cores at once. So a starved host's processes are stopped together for 10 ms in every 20.

## Faults at the right moment

The benchmark's faults wait for a share of a publish. They compared the bytes of the saved deltas with those of a whole version, so at 2% changed no share above
0.012 was ever reached, and the fault struck at the commit. The bytes of a step are now forecast from its entropy, and corrected by the last undisturbed version. On `tp2-and-tp4`,
whose publish takes about 100 ms, faults asked for at 0.5 and 0.3 struck at 0.65 and 0.45.

Chaos's clients are idle most of the time, so a pause at a random moment seldom meets a transfer. They now note when one begins, and the fault waits for that. A fault on a stager
waits until it relays. In two runs of 240 s, 8 of 8 such pauses met their moment, and 7 faults hit a relaying host.

## What the wider load found

| Finding | Cause | Change |
|---|---|---|
| A hold whose version had been deleted could still be read, in 2 of 2 runs with a long pause | A chain still had those bytes, and the read didn't ask the lease. The bytes were right. | The read asks. |
| An empty store kept 153 to 168 MB of heap, in 2 of 5 runs. The limit is 128. | The allocator's free lists, of which each thread has one. With `MALLOC_MMAP_THRESHOLD_=65536` the six stores ended with 33 to 47 MB. | A node trims its heap once what it keeps has halved. |
| After a forced majority, the recipe removed a retained and a held version that were sound | `status` called them unreadable. A commit showed in the catalog before the leader had noted that no inventory could have it yet. Under `chaos --load`, 147 of 336 calls said so, and 9 of 446 in 0.3.0. | The leader notes it when the holders confirm: 0 of 337. |
| The mutant that confirms a delta on a chain in memory survived | Such a version was seen only if a survey met it in the half second that it is retained. | A curator pins it. The mutant was then caught. |

With the trim, six stores that had peaked at 89 to 166 MB ended with 29 to 81; without it, 85 to 197 MB ended with 76 to 145. That is one run each. A trim after each quiet spell would
have a job that publishes every 90 s fault its buffers in anew for each sync.

Longer runs still ended with up to 152 MB. It was no leak: `malloc_stats` showed 26 to 29 MB in use. The rest was the free ends of 15 arenas, which `malloc_trim` leaves. Only a `free` shortens one,
and only beyond a limit that glibc raises to twice the largest block that was ever freed.

| Option | Verdict |
|---|---|
| Map every block of over 64 KiB | It returns everything, and faults in every buffer of every sync. |
| One arena | Not tried. Raft's threads would wait for a lock behind the copying of large blocks. |
| **Arenas keep 2 MiB at their ends, and blocks of up to 32 MiB stay on the heap** | Chosen. |

Three nodes ran `chaos --load` for 200 s, one cluster with each setting at the same time, and then every model was removed:

| | Heap under load, MiB | Emptied, MiB | Page faults | Processor time, s |
|---|---|---|---|---|
| glibc's defaults | 528, 271, 277 | 334, 116, 140 | 1.8 million | 197 |
| Chosen | 313, 177, 162 | 75, 39, 43 | 2.8 million | 198 |
