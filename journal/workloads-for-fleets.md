# Workloads whose reads span versions

## The problem

The benchmark plays one version at a time, and waits for every reader. So it couldn't show newcomers that load while syncs go on, or a site that is away for several versions.

## The options

Readers could run freely, as real ones do. Then they would check their arrays during other readers' syncs, and no version would have bytes of its own.
We kept the rounds, and let the workload say when a long read is collected (`loads_until`). The readers of a site that is cut off skip those versions.
The price is that no reader waits in a call throughout an outage. The simulation has that case.

## Where we started

Each cell is the median of three runs on 32 cores, with all workloads side by side and some cut short. The commands are in [the benchmark's README](../bench/README.md#elastic-fleets-and-sites).

| Workload | Figure | Before any of this work | With only a roster for each site |
|---|---|---|---|
| `two-sites` | A whole version: crossings in and out, and the time over the bound of 5.4 s | Not done in 75 s | 1.10 and 0.04, in 1.25 times |
| | A change: crossings in and out | | 1.08 and 0.15 |
| | The trainer's site, with far readers and without | | 0.27 and 0.19 s |
| `site-outage` | A sync at the far site, and at the trainer's | 1.77 and 1.56 s | 1.46 and 0.09 s |
| | Catching up by six steps, in steps that crossed | 7.7 | 3.4 |
| `doubling` | The newcomers' time over their bound, and models from stores | 5.5 and 1.27 | 5.6 and 1.28 |
| | The worst sync meanwhile, and the usual one | 4.8 and 0.17 s | 4.3 and 0.18 s |
| `laggards` | Bytes from stores | 68% | 69% |
| `from-checkpoint` | Bytes received with the same checkpoint, and with one three steps older | 0.2 and 4.0% | The same |
| `lost-rack` | The sync after the loss, and the usual one | 0.19 and 0.11 s | 0.15 and 0.12 s |

`lost-rack` measures only time. It passed before copies knew of racks, so it shows nothing about their safety.
