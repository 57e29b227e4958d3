# A new writer fills its snapshot from the newest version

## The problem

A relaunched trainer had no snapshot. It sent every extent whole to both holders, and each of them rebuilt the old extent and found the delta. On 12 machines with the real job's
bytes on each, that sync took 20.2 s, against 1.5 s for any other. A host has 4.37 GB, and its second copies alone take 15.8 s on a link of 276 MB/s.

## Options

| Option | Bytes on a host's link | Verdict |
|---|---|---|
| Send whole extents, and let the stores find the deltas | 4.37 GB out, or twice that from a host with no store | It is the fallback now. |
| Send the whole to the host's own store only, which passes the delta on | The delta | It helps only a host that has a store with its chains, uses none of the time between opening and publishing, and makes stores into writers. |
| Keep the snapshot in a file or in shared memory that outlasts the trainer | The delta | A relaunch usually follows a lost machine, and ranks then move. It leaves gigabytes behind. |
| **Read the rank's extents back into the snapshot** | The delta out. Nothing in if the host's store has the chains, and otherwise 4.37 GB. | Chosen. It begins at `open`, so a trainer that computes a step first pays nothing. |

## How it works

- **The fill is not trusted.** It brings each extent with its committed seal, and doesn't even checksum the bytes. The comparison checksums the old bytes anyway, and a delta is offered only if those
  give the parent's digest. So a wrong fill is the same case as a snapshot that was damaged in memory.
- **It takes no hold and waits for no repair.** It asks each holder once. A reader's pull would wait for ever for a version that can't be read, and a hold would let a dead trainer keep disk.
- **A publish that overtakes the fill compares each extent as it arrives**, so filling, comparing and sending overlap. `WriterMemory::compare` therefore takes a list of extents.
  One call that blocks on a channel would have been less to change, but it can't be cancelled, and the simulation has one thread.
- **Host memory copies nothing.** The fetched pages become the snapshot's, and the pages that they replace take the next extent.
- **A sample decides whether to go on.** The first two to eight extents lie evenly among the rank's. If none of them gives a delta, the publish stops the fill. There is no flag for
  imports or checkpoints: they publish at once, and the same rule serves them.

## What stays

The stores still find the delta of a whole extent. The plan was to delete that, but these cases would then cost every reader the whole extent:

- a publish that follows a skipped one, whose snapshot has bytes that never became a version;
- a snapshot that was damaged, or a fill that failed;
- the sparse extents of a rank whose sample was dense, such as a checkpoint's frozen weights beside its optimizer's state.

## What it costs

`publish` must finish reading the arrays before it returns. So a first publish that comes at once blocks the trainer until the fill ends, where it used to block for one copy. It waits for
half of its timeout at most.

## Measured

Two trainer hosts had the real job's 4.37 GB each, in 8 ranks and beside a store, and two hosts read. All were on one 32-core machine, with links capped at 2,200 Mbit/s. The trainer was killed, opened again, made its data, and published.
Commits still waited for the stores' read-back. Each cell has three runs, in seconds.

| | Before | With the fill |
|---|---|---|
| An undisturbed sync, 2% changed | 4.86, 5.11, 5.14 | 4.81, 5.01, 5.16 |
| The sync after the relaunch | 20.86, 20.99, 21.07 | 5.21, 5.51, 5.92 |
| The trainer was blocked in that one | 0.39 to 0.42 | 0.82 to 0.89 |
| The stores' processor seconds in it | 47 to 52 | 16 to 18 |
| A relaunch with all weights different, at a quarter of the size | 8.18, 8.19, 8.20 | 8.15, 8.17, 8.55 |

The benchmark's ranks then made their data after opening, so the fill had a head start that was not timed.

Later, commits no longer waited for the read-back, and the ranks published the moment that they had opened. The sync after the relaunch then took 1.33, 1.33 and 1.34 s, against 0.76 to 0.97 s undisturbed. The trainer was blocked for 1.15 s,
and the version was saved after 9.6 to 9.9 s, against 6.8 to 7.0. With two stores, each host's own has every extent. A rank whose chains are elsewhere needs its link, which is 15.8 s for a host's 4.37 GB. That case was not timed.
