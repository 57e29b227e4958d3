# Tokio or dedicated threads for bulk sockets

## The problem

Tokio's workers share one poller and hand tasks to each other, and each hand-over may wake a thread. A thread that waits
on its own socket is woken by the kernel directly, and keeps its data on one core. Stagers use more than half of the CPU
in `columns`, so that seemed worth trying.

## What was measured

Commit `cf17b43` has both. With `RESHARD_BULK_THREADS=1`, a node serves each TCP data connection on a thread of its own,
and deals its pulls to 32 more threads, as many as it can have in flight. Each thread has its own poller. The sockets
stay non-blocking, so that pulls can be cancelled; blocking reads weren't tried.

The figures are medians of the later versions, in alternating runs on an idle 32-core AMD EPYC VM, over loopback. They
were taken before stagers streamed their writes.

| Workload | Threads | Sync, s | Stagers' CPU-s |
|---|---|---|---|
| `columns` | **Tokio, 32 workers** | 1.13, 1.18, 1.17 | 17.5, 17.6, 17.5 |
| | Tokio, 1 worker | 1.18, 1.28, 1.24 | 17.5, 18.3, 18.4 |
| | Dedicated | 1.32, 1.30, 1.36 | 22.1, 22.6, 23.8 |
| `bulk` in memory | **Tokio, 32 workers** | 0.41, 0.40, 0.43 | 2.7, 2.6, 2.9 |
| | Dedicated | 0.42, 0.46 (two runs) | 3.0, 3.4 |

## The choice

Tokio. Dedicated threads were 13% slower on `columns` and took 29% more CPU, probably because every request then wakes a
thread at each end, while a worker that is awake takes several in a row. One worker costs as much CPU as 32, so the guess
that 96 nodes with 32 threads each waste time on wake-ups was wrong too.
