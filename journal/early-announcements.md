# Why readers began late

## The problem

The real job took 3.3 s at 2%, and its staging ended 0.8 s after the commit. [I had blamed](where-the-time-goes.md) work that follows the commit, such as placing the changes.
The machines' counters showed something else. Reader hosts were idle for the first 0.5 s of a sync, or 1.5 s at 10%, and then needed their links for a second. Only a quarter of the patches came before the commit.

The roofline is the longer of two things, and then the pause: the slowest trainer's compare, and a reader's link from the first delta on. That is 1.4 s, 1.1 s and 0.6 s, so 2.0 s.

## The question for 96 machines

The leader shares four full cores with a trainer's compare, and gets up to 2,500 early receipts a second. Is its queue the cause, and does it help more to space the receipts,
to raise the leader's priority or to lower the compare's? One machine can't tell: it has no link that costs processor time, and 256 writers of 17 extents don't fit in it.
There, eight writers and two stores on four cores stored a delta in 20 ms.

One run changed the variant with each version, and logged when each extent passed each step. Its build had no link-time optimisation, and still had a busy loop in the shared connections. A time limit ended it after nine versions, so **each row is one sync**, and none has 10%.

| Variant | Compared at 0.6 s | Stored | Announced at 1.0 s | On the median host at 1.4 s | Median block, s | Slowest | Commit | Median host | Sync |
|---|---|---|---|---|---|---|---|---|---|
| As before | 82% | 25% | 15% | 44% | 0.77 | 1.29 | 1.88 | 2.67 | 3.44 |
| The same | 79% | 21% | 19% | 32% | 0.84 | 2.82 | 3.18 | 3.98 | 4.85 |
| Receipts four round trips apart | 80% | 29% | 38% | 41% | 0.90 | 1.47 | 1.91 | 2.56 | 5.20 |
| That, and the leader's threads first | 79% | 35% | 55% | 65% | 0.82 | 1.48 | 1.56 | 2.26 | 2.78 |
| The same | 74% | 21% | 14% | 26% | 0.87 | 2.36 | 2.77 | 3.41 | 3.83 |
| Spaced receipts, and the compare last | 66% | **52%** | 49% | 53% | 0.94 | 1.65 | 1.86 | 2.55 | 3.01 |
| All three | 72% | **63%** | **81%** | 66% | 0.90 | 1.36 | 1.55 | 2.36 | 3.25 |

In the two rows with blocks over 2 s, the slowest trainers had half of their cores stolen or more. The sync's own column is mostly the slowest pause, which took 0.6 to 1.7 s, on another host each time, with up to four times the usual processor time.

- **The leader was only half of it.** A delta also took 0.14 s to reach its own host's store, and 0.24 s to reach the other, while eight threads compared. With the compare at a lower priority it took 0 and 0.03 s.
- **Four round trips were too many.** Most of a receipt's round trip is then the queue of the host's own link, so ranks reported only two or three times, and announcements came in lumps.
- From the first word of the commit, the median host needed 0.05 to 0.33 s to hold the version. That is a log entry, and then 63 copies of a manifest of 110 kB through one courier's link.

## What was built

| Change | Cost |
|---|---|
| A compare of several extents runs on threads that are nicer by 8, if its host's ranks have over 1.5 threads for each core. | On full cores the median block is about 0.1 s longer. The slowest, for which every rank waits, showed no clear change. If other programs fill those cores too, it [stops giving way](bugs/busy-host-starves-the-compare.md). |
| A voter's catalog and Raft threads are less nice by 10, if the process may do that. | None seen. An unprivileged voter still gains from the first change. |
| A rank's early receipts are two round trips apart at least, and full batches of announcements 1.25 ms for each host. | Not measured by itself. |
| A host that has heard of most deltas gets only the others with its hold, and the hash of the whole manifest. | If the hash differs, it asks again. It saves two round trips and the courier's copies, and wasn't in that run. On one machine all 30 holds of six hosts took this way. |

## What failed, or wasn't built

| Tried | Result |
|---|---|
| Longer time slices for the compare, so that other threads preempt it | A put took 17 to 21 ms, against 19 to 28, on one busy machine. It changes no thread's share, and that was what lacked. |
| The lower priority on every host | `real-ranks` on four cores of a machine that was full of other work was blocked for 487 and 254 ms, against 334 and 244 for release 0.6. A host with a core for each thread has nothing to gain. |
| Fewer threads for the compare | It had only one for each rank already. |
| Announcements without a courier | Not built. It saves two hops, but gives the leader's host 8 MB more to send, and that host is often the slowest trainer. |
| Summing the arrays before the commit | Not built. It would take 40% from the pause, but miss a write that comes in between. |

## Where the processor time goes

CPU-s for one host in a sync of 2%, from profiles of that run.

| Host | Part | CPU-s | Of which |
|---|---|---|---|
| Trainer | Writers | 2.1 | The compare 1.3, which is [within a quarter of its probe](fused-writer.md); sending 0.4 |
| | Store | 1.7 | Checking 88 million changes 0.54, the kernel 0.59, copies 0.15. The rest is flat. |
| | The leader, on one host | 1.1 | Flat, with 0.2 ms for each call |
| Reader | Stager, for columns and for blocks | 1.7 and 2.8 | Cutting 0.4 and 1.2, since hosts of blocks own twice as many extents; the kernel 0.4 and 0.6; copies and the allocator 0.3 |
| | Readers, staging | 1.05 | Decoding and listing 0.25, adding up 0.3 |
| | Readers, the pause | 1.4 to 1.7 | One read of the arrays takes about 1.0. |
| Both | The tunnels | 0.7 to 0.8 | |

So a store costs as much as its writers because it checks two copies of each change at 6 ns, and writes a file for each extent. No single part is over a tenth of its host's time, but for the compare, the pause and the cutting.

## Other shapes

These are one thread's CPU-s for each GB of a view, from the `patching` example on a busy machine. The cut is in ms for an extent. Reading the arrays takes 0.11.

| | Cut | Verify | Pause | With AVX2: cut | Verify | Pause |
|---|---|---|---|---|---|---|
| The real job's columns at 2% | 5.0 | 0.06 | 0.12 | 5.6 | 0.06 | 0.13 |
| At 0.02% | 0.4 | 0.01 | 0.11 | 0.4 | 0.01 | 0.12 |
| At 10% | 11 | 0.11 | 0.20 | **25** | 0.18 | **0.33** |
| At 30% | 24 | 0.12 | 0.24 | **46** | 0.24 | **0.43** |
| f32 | 2.7 | 0.03 | 0.13 | 3.9 | 0.05 | 0.15 |
| FP8 | 9.7 | 0.06 | 0.27 | 14 | 0.13 | 0.31 |
| 30,000 experts at 0.2% | 0.7 | 0.01 | 0.12 | 0.5 | 0.01 | 0.14 |
| Transposed columns | 7.1 | 0.06 | **0.60** | 5.8 | 0.07 | 0.69 |
| Boxes of 64 bytes | 3.5 | 0.06 | **1.06** | 4.2 | 0.11 | 0.97 |

None of these gaps was closed. Dense steps take twice as long with AVX2, which needs about 30 instructions to expand a group of digits, where AVX-512 has one.
For tiny boxes I tried to sum without vectors, and to reduce once for all tiles ("Sum tiny boxes without vectors, and reduce once"). That gained a tenth for them, and lost over a quarter for narrow columns and four axes, so it was reverted.
Their time is spread over listing the boxes, comparing their strides and waiting for one line in each array.
