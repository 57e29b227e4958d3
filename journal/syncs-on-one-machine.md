# Syncs on one machine, with and without faults

## Method

These are release builds of e45512cd, on fresh VMs with 32 AMD EPYC cores and 128 GiB that ran nothing else. Their hosts had other tenants. No read was wrong, and none failed.

## Events

`reshard bench real-slice-events --link-mbit 2000 --stores 4 --json` ran **once**, so each kill, pause and cut is one sample. The model has 2.17 GB, of which 2% changes. The readers checked 304 GB.
Each figure is the worst of the event's versions. A healthy sync leaves out the hosts that the fault hit.

| Event | Healthy sync, s | Sync, s | Commit, s | Saved, s | Readers received, MB | Stores received, MB | Stores sent, MB |
|---|---|---|---|---|---|---|---|
| The first version, whole | 7.49 | 7.49 | 5.51 | 5.51 | 8,829 | 4,347 | 2,369 |
| Undisturbed | 0.41 | 0.41 | 0.22 | 1.73 | 113 | 55 | 27 |
| A store is away for 1 s | 0.39 | 0.39 | 0.21 | 3.26 | 113 | 76 | 27 |
| A rolling restart | 0.69 | 0.69 | 0.53 | 8.98 | 116 | 92 | 107 |
| A store is killed | 0.39 | 0.39 | 0.23 | 30.26 | 113 | 71 | 27 |
| A store is paused | 1.89 | 1.89 | 1.72 | 14.23 | 113 | 92 | 29 |
| A store is cut off | 1.43 | 1.43 | 0.84 | 14.02 | 113 | 70 | 30 |
| The leader is killed | 1.39 | 1.39 | 1.24 | 14.85 | 113 | 70 | 26 |
| The leader is paused | 2.95 | 2.95 | 2.78 | 14.69 | 113 | 91 | 30 |
| The leader is cut off | 1.91 | 1.91 | 1.56 | 15.31 | 113 | 70 | 30 |
| A stager is killed | 0.40 | 0.43 | 0.20 | 2.21 | 123 | 56 | 43 |
| A stager is paused | 0.77 | 5.30 | 0.20 | 2.42 | 127 | 55 | 42 |
| A stager is cut off | 0.80 | 13.26 | 0.20 | 2.26 | 114 | 55 | 31 |
| After a fault | 0.63 | 0.63 | 0.42 | 17.74 | 126 | 69 | 44 |
| Another world size, 15 s after opening | 0.50 | 0.50 | 0.20 | 1.59 | 108 | 4,401 | 2,224 |
| After another world size | 0.37 | 0.37 | 0.20 | 1.58 | 113 | 55 | 27 |

Each kill, pause and cut lasts 12 s. Whenever it hit a store, saving took longer than that, though three stores were up. The 30 s after a store's kill were not traced.

### Why a cut used to take 13 s

An earlier run without `--stores` took 13 s when a store or the leader was cut off. There each store is on a trainer's host, so the cut takes eight writers too, and no version can commit without their shards.
As a control, `real-slice --link-mbit 2000 --versions 3` ran on the same VM as the events, without `--stores`, and with store 3 cut off for 12 s in the last publish.
The fault hit `trainer-3`, the commit took 12.61 s and the sync 12.80 s, against 1.43 s above. The leader's cut had no such control.

## Against b4154a6

The two commits took turns on one VM, three runs each. Each cell has the three runs, from their second version on.

| Workload | Commit | Median sync | Worst sync |
|---|---|---|---|
| `real-slice --link-mbit 2000 --versions 8`, s | b4154a6 | 1.82, 1.66, 1.91 | 2.12, 2.02, 2.32 |
| | e45512cd | 0.56, 0.50, 0.49 | 0.59, 0.51, 0.54 |
| `small-version --versions 201`, ms | b4154a6 | 7.4, 6.7, 8.5 | 10.8, 11.1, 12.2 |
| | e45512cd | 7.5, 7.1, 7.1 | 10.3, 11.7, 11.3 |
| `columns --versions 6`, s | b4154a6 | 1.23, 1.15, 1.24 | 1.83, 1.65, 1.79 |
| | e45512cd | 1.21, 1.44, 1.09 | 1.81, 1.98, 1.57 |

Only `real-slice` has changed by more than the noise. The VM's cores waited for the host's for 35, 1 and 35 s in the old commit's runs, and for 31, 78 and 2 s in the new one's. The slowest `columns` is in the run that waited most.

| `real-slice`, s | b4154a6 | e45512cd |
|---|---|---|
| Commit, median | | 0.26, 0.23, 0.24 |
| Saved, median | | 4.20, 4.37, 3.90 |
| Saved, worst | | 6.18, 5.46, 5.71 |
| Trainer blocked, median | 0.110, 0.096, 0.108 | 0.124, 0.121, 0.113 |
| Reader's pause, median | 0.174, 0.146, 0.167 | 0.146, 0.139, 0.143 |
| The first sync | 8.51, 9.54, 8.81 | 8.77, 8.50, 8.66 |

The gain has two costs. A version is saved after about 4 s, which is later than the old sync ended. The trainer is blocked about 12 ms longer.

## gloo on `columns`

A driver did the same job once on that VM with torch 2.14's gloo: 768 processes on loopback, one message for each pair of writer and reader, and every byte checked.
After a warm-up of 5.22 s, its three versions took 2.10, 2.12 and 2.10 s to pack, send and unpack. reshard's median is 1.21 s, and its worst 1.98 s.

## A trainer that follows an import

A script imported 16 tensors of 2048 by 2048 in f16 (134 MB) into `reshard up`. One reader took a quarter of the columns. Four writers, as threads, then opened with a quarter of the rows each.
Each step added 1 to the bits of 2% of the elements. The figures are the reader's `last_read.received_bytes`, and three runs with one seed agreed to the byte.

| The trainer | The import | The first step | The next two steps |
|---|---|---|---|
| Opens with the imported weights, and steps 3 s later | 33,554,432 | 386,323 | 385,827 and 385,987 |
| Steps, opens and publishes at once | 33,554,432 | 384,702 | 385,669 and 386,713 |

So the first step costs the reader what any step does. The writers' and stores' bytes were not counted.

## Not measured

`bench/scripts/fleet_sync.py` gave no figure. Its `snapshot_download` of SmolLM2-135M-Instruct got a 404 for the list of files.
A second try had random weights of that size, and vLLM couldn't load its CPU kernels. Their build had probably been cut short by that try's own limit of 380 s on the install.
