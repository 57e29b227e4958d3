# Owners

## The problem

Release 0.3.0 relayed only between hosts that wanted exactly the same, with one scheduler for whole versions and another for patches. Its stores cut for everyone else. Two things showed what that cost.
On 96 VMs the real job took 10.5 to 17.7 s at 10% changed, with the trainers' hosts busy cutting and the readers' hosts waiting. And fleets with unequal demands took up to 3.4 times
their link bound from four stores, which sent up to eleven copies.

Unless a line says otherwise, the real job's figures are of single runs on the same 96 VMs of 4 cores. Their links carried 110 MB/s at the median, and 23 at the least.
[Performance](../docs/reference/performance.md#the-real-job) has the latest runs.

## Rooflines

One host's part of the real job. A delta has 1.25%, 4.5%, 9.9% and 14.7% of the bytes at the four densities.

| Hop | Rate | 2% | 10% | 30% | 60% |
|---|---|---|---|---|---|
| A trainer's host sends the second copy, and one copy to owners | 110 MB/s | 1.0 s | 3.6 s | 7.9 s | 11.7 s |
| It syncs two copies | 196 MB/s | 0.6 s | 2.0 s | 4.4 s | 6.6 s |
| A reader's host receives its changes, and an owner sends as much | 110 MB/s | 1.0 s | 3.6 s | 7.9 s | 11.7 s |
| Then its readers sum and patch 8.75 GB | Memory | 0.5 s | 0.6 s | 0.7 s | 0.7 s |

The first three overlap. The probe sends and receives at once, and a host that does less of one gets more of the other: the links are tunnels that use its cores. So the commit can come sooner than the first row says.

## Where to cut

Both were built, and ran one after the other with the same scheduler, notices and [dense forms](dense-deltas.md). Cutting at the stores is `has_owners` set to false in `Stagings::reach`.

| Sync, s | 2% | 10% | 30% | Stores' and stagers' CPU-s at 10% |
|---|---|---|---|---|
| 0.3.0 | 3.0 to 6.9 | 10.5 to 17.7 | Whole | 510 to 770, and 100 to 150 |
| One scheduler, notices and dense forms; the stores cut | 3.4 to 4.6 | 6.9 to 9.5 | 21, 24 | 220 to 300, and 80 to 100 |
| **The same, and owners cut** | 3.3 to 4.1 | 5.6 to 6.8 | 9.7, 10.6 | 120 to 170, and 240 to 270 |

Owners don't save processor time. They move it off the hosts that the commit waits for, and halve what those send. At 2% they gain nothing. The second row at 30% is worse than it need be:
both builds still [raced healthy stores](takeover.md#the-writer-had-the-same-flaw) after 5 s, which that row reached sooner. I didn't run the scheduler without the dense forms, since those came first.
Notices alone are what took the second version from 6.9 s to the time of any other.

## The plan

I expected each host to need every other's views. That is 512 plans on each host, and some take 50 ms. Instead a host reports a *profile*, the share that it wants of each extent, which compresses
to some tens of bytes. Stencils go only to the sources that will cut them, as notices. So no host's work grows with the others' tensors.

The plan is three passes of best response over the extents, with each link costing its load to the eighth power. Rendezvous hashing would move fewer extents when a host comes or goes, but with 136 extents for each owner
I reckoned the busiest to have 18% too many, and did not build it. Hosts that disagree for a heartbeat only take some extents twice.

The hop between twins is dealt apart from owners, by parcel, as it was. Without it I reckoned 12% more on the real job's busiest link, and 25% for two replicas of a wide model. It is between hosts with the same
views, not between single views, so a shuffled fleet has none.

An owner follows no plan: it serves whatever it is asked for. But at first it did so if it merely waited for the version, and one restarted reader then made every owner take the whole model. `come-and-go` had 70 MB from the stores in each version where 11 now do. An
owner now serves only the kind of transfer that it makes itself.

## Whole versions

| The real job's first version | Median host, s | Stores sent, GB |
|---|---|---|
| 0.3.0 | 66 | 541 |
| Owners that drop their oldest extent when 1 GiB is full | 77 | 480 |
| Owners that take no more until most askers have had theirs | 83 | 485 |
| **No owners unless the stores would take twice as long** | 56 to 59 | 324 to 343 |

All rows but the first also read their spill files twice, which cost 6 to 15 s. With that mended, three runs of the last row
took 54, 55 and 69 s for the median host, and 69, 78 and 90 s for the slowest. 0.3.0 took 61 and 66, and 72 and 80. So **the first version is no faster**, against an aim of 55 s: its commit comes after 45 to 62 s,
as each trainer's host must sync 8.75 GB at 196 MB/s, and the slowest reader then reads its spill file back for 12 s.

I had thought that this would be the owners' best case. But an owner's share is 4.4 GB, and it can keep 1. If it runs ahead, askers find their extents gone and its intake was wasted. If it waits, every host moves at the
pace of its 32 owners' slowest askers, all of whom write to a disk. Meanwhile a store that has committed sends 450 MB/s. The waiting stayed, for fleets whose stores are really scarce.

## Small fleets

From four stores, at 375 Mbit/s, on one VM of 8 cores. Every byte changes. Each figure is the median of three versions.

| Sync, s | Bound | 0.3.0 | Owners | And 128 extents, not 32 | Over the bound |
|---|---|---|---|---|---|
| `overlapping` | 1.35 | 4.53 | 2.19 | 1.98, 1.89 | 1.4 |
| `many-groups` | 1.43 | 3.53 | 2.01 | 1.95, 1.95 | 1.36 |
| `replicas` | 1.43 | 4.55 | 2.19 | 1.83, 1.79 | 1.27 |
| `experts` | 1.25 | 3.82 | 2.35 | 2.16, 2.02 | 1.7 |
| `pipeline-stages` | 1.07 | 3.31 | 2.02 | 1.83 | 1.7 |

The aim was 1.3, and only `replicas` meets it. On a second VM, with the final code, [none did](earlier-figures.md#fleets-with-unequal-demands): they took 1.4 to 2.0 times their bounds.
An owner can't start until its first extent has been stored twice and has crossed a store's link, which the second copies are filling. With 32 extents the last owner
started after 0.7 s, and then had 1.4 s to send. In `experts` and `pipeline-stages` the stores' links carry two copies of a model that is twice any host's demand, so the commit alone takes 0.9 to 1.2 s, and the last extents still have two hops to go.
Ownership by order of arrival would start all owners early, and was not built.

## A mistake

To save two copies I sent patches raw from the node to its reader, with no checksum, as the socket is local. A cut is verified by its sum, but a whole piece is not. The simulation damages local payloads too, and showed wrong bytes within a hundred seeds. They have a checksum now.

## The misses, as they stood

On those VMs the medians were 3.4, 7.0, 12.4 and 19.7 s, and 78 s for the first version. [The work that followed](sparse-deadline.md) has today's.

- **2% changed takes 3.4 s, against 2.** From the fifth version on it is 3.1 s, the same as 0.3.0 on these machines; only the second and third versions have gained. In those steady versions the slowest writer is blocked for 1.0 to 1.2 s,
  the commit comes at 1.1 to 2.0 s, the median host is done at 2.2 to 2.6 s, and the slowest host's pause is 0.8 to 1.6 s. That host, one of the same two in most versions,
  ran its kernels at under half the others' speed. Transfers end 0.3 s after the commit. What remains is comparing 4.4 GB on each trainer's host and reading 8.75 GB on each reader's, one after the other, each on the slowest machine.
- **10% takes 7.0 s against 6, and 30% takes 12.4 against 12.** Runs of nearly the same code gave 5.6 to 6.8, 6.0 to 6.6, and 7.0 to 10.0 s at 10%. I took the last for a regression, since its commits came at 4.3 to 7.5 s where they had come at 3.
  The samples showed 31 trainer hosts done after 3 s, and one that was still sending after 7. It had lost 10 of those seconds' 32 CPU-s to its neighbours. No route goes round a trainer.
- **The worst version is 1.6 times the median at 2%, and 1.4 at 10%**, against 1.4. At 2% the third delta had the latest commit in every run, at 2.3, 2.4 and 4.1 s. The scrub of the first version falls there, but I did not test that.
- **Nodes and readers use about 670 CPU-s at 10%, against 450** and 0.3.0's 1,130. On an owner's host, half of the stager's time is cutting, and the rest is spread thinly over copies, TLS and the kernel. Readers decode each change twice.
- **A store's death takes 13.4 s, against 10.** Its chains must be copied before the publish can commit, which came at 11.3 s. See [slow disks](slow-disks.md).
- **Whole versions on one machine are slower than in 0.3.0**, which they should not be. In two sets of three alternating runs, `halvard` lost 4% and 6%, and `columns` 35% on a noisy host and 5% on a quiet one. Nodes use 10% more processor time, of which parity is a part.
  `bulk` lost a half or more, nearly all before the commit. Both releases stall at its fifth version, so it seems to run out of the disk's allowance, which files with parity would reach sooner. A third of it on another VM took 0.39 s with both. I have no profile of these.
- **Very sparse steps on one machine are slower than in 0.3.0**, by 40 to 60 ms for 1 GB at up to 2% changed, in runs on a noisy host. Trainers are blocked 15 ms longer, and nodes use twice the processor time. I have no profile of that.

## What I took for the next three bottlenecks

1. **The commit**, which is over half of every sync. A trainer's host sends the second copy and the owners' copy over one link. If the second holder were the owner, each delta would leave it once.
2. **The pause reads every byte**, after the last byte has come. `fetch` has the arrays while it waits, and could sum them then.
3. **Owners' cores.** In the real job the 32 hosts that want blocks cut everything and are fully busy, while those that want columns are half idle.
