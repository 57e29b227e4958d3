# Many writers, and many models

The goals were a leader that is linear in the writers and takes 0.8 CPU-s for a version of 4,096, 2,000 commits a second over 1,000 small models, and small models that sync in 0.3 s beside a large whole sync.
The second was met. The first is shown only by counts, and the third was missed. All times are from single runs on one quiet VM with 32 AMD EPYC cores and one disk.

## What scanned what

A profile with 400 models had `Watchers::answer`, and its comparing of models' names, at the top. One with 512 writers was flat: no function of ours had over 1.1%. The other scans were found by reading.

| Each | Looked at | Now |
|---|---|---|
| Receipt | The watchers of all models, and every rank's range of extents | Its model's watchers, and the last range |
| Applied entry | All open publishes, watchers, models and waits for saving | What `Reach` names: one model for a commit or a save, none for a hold or a release, and all for the rare entries |
| End of a round of saving, and wait for it | All models' savers and waits | Its own |
| Version that retention deletes | Groups and versions, for another user of its layout | Its model's newest version first |
| Store's heartbeat | Every store's silence | The stores that were silent at the last tick |
| Rank that aligns | All ranks that wait | None, until enough have come |

Each tick still looks at everything, so an entry whose reach is too short would delay an answer by 50 ms, and lose none.
The rival was for the catalog to record which models each entry touches. That would put the leader's bookkeeping into the replicated state. Raft already gathered proposals into shared entries, so nothing more was batched.

`crates/proto/tests/proto/many_writers.rs` counts the entries that the leader scans for one version of each model. It sees only the leader's metered maps and the scans that report themselves, and not the catalog's own work.

| Entries scanned | Now | With one old scan put back |
|---|---|---|
| 256, 1,024 and 4,096 writers | 7,848; 31,368; 125,448 | 8,878; 47,758; 387,598 (heartbeats) |
| 50, 200 and 1,000 models | 2,012; 8,012; 40,012 | 19,471; 287,821; 7,039,021 (applied entries) |

## Commits a second

`bench/scripts/many_models.py N --seconds 5`:

| Models | Before | After |
|---|---|---|
| 200 | | 3,692 |
| 1,000 | 1,645 | 3,229 |
| 1,000 without readers | | 4,559 |

"After" includes the indexed watchers of [many-hosts](many-hosts.md), and the changes weren't timed apart. An earlier figure of 350 came from models of 256 KiB on eight stores with links of 200 Mbit/s.
With a second copy and one read, those links carry 380 versions a second, so it said little about the leader. One Raft group is enough.

## Writers

The model had 8 MiB with 2% changed, eight writers to a store, and 64 reader hosts.

| Writers | Leader, CPU-s | Stores that don't vote, CPU-s | Messages | Sync, s |
|---|---|---|---|---|
| 256 | 0.15 | 2.0 | 1,543 | 0.16 to 0.18 |
| 1,024 | 0.35 | 5.4 | 3,836 | 0.43 to 0.52 |
| 1,024, before | 0.36 | 5.5 | 3,842 | 0.43 to 0.56 |

I expected a gain at 1,024, and there was none: the cost there is the messages. Nothing in the stores was changed.
With 4,096 writers the first version was right and took 4.5 s. The run was then stopped at 31,664 of the machine's 32,768 thread ids. A straight line through the two rows gives the leader 1.15 CPU-s there, which is over the goal.

Two things are still quadratic, and neither is part of an undisturbed sync. Every rank gets the whole list of stores when it opens and when that list changes. And each opening of a group looks at all models.

## Small models beside a large one

200 models of 256 KiB each published every 2 s, on eight stores and eight reader hosts with links of 200 Mbit/s. A model of 512 MiB synced whole over the same hosts.

| Small models | Median sync, s | p99, s | p99 until saved, s | Large sync, s |
|---|---|---|---|---|
| Alone | 0.05 | 0.13 | 0.03 | |
| Beside it | 0.60 | 1.60 | 0.99 | 11.1 |
| Beside it, with parcels of up to 256 KiB skipping the outlet's turns | 0.57 | 1.84 | 0.89 | 10.6 |

My guess was that short parcels wait for a turn behind long ones. It was wrong, and that change was dropped. The links' queues reached 90 to 200 ms, and a small sync takes several round trips in a row through them.
So the catalog is not the cause. The next thing to try is to give whole puts and parcels to the link in slices, as a joiner's are. That changes the whole sync's own path, and wasn't built.

## The target's counts

`reshard bench target-counts` has 1,024 writers, 120,000 tensors, and 8,192 readers on 1,024 hosts. **It has not run to a first version.** A rank has four threads and a node 10 to 30, which makes about 50,000.

| Part of it, with all writers and tensors | Result |
|---|---|
| 2,048 readers on 256 hosts | Five versions had no wrong byte. The first took 12.9 s, and the others 3.4, 3.2, 5.5 (10% changed) and 3.9 s. It used 20,206 threads and about 50 GiB. |
| 1,024 readers on 1,024 hosts | It was still starting when its limit of 70 s ran out. |

A version of the first took 120 CPU-s: 54 in stagers, 37 in readers, 23 in stores, 3.6 in writers and 2.3 in the leader. That is 3.7 s of all 32 cores, so the machine was the limit.
A reader host's share is 0.36 CPU-s. The leader's 2.3 don't spread over more machines, and so are the figure to watch there, though they include its keepalives and heartbeats for as long as the starved version lasted.

## The question for many machines

Are the leader's and the stores' processor times still linear at 4,096 writers? One machine has too few thread ids to tell. Eight machines of eight cores each get 512 writers and 64 stores.
