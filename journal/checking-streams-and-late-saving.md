# Checking streams and late saving

An independent tester (a model) recorded what clients sent and got back while nodes failed, and judged that record against the promises. It found no loss and no wrong answer, and one slow repair.
The code was that of "List what is open about shared connections", so **the record has none of the fixes that came after it**. The machine had 32 cores and a load of about 200, so no time here is a measurement.

## What is promised about the new paths

| Path | Promise | How it was judged | Times |
|---|---|---|---|
| [Shared connections](../docs/reference/limits.md#connections) | A call that is cut short changes no array, and harms no other call. | Three threads read on one `Store`, two of them with timeouts of 1 to 100 ms. | 16,062 |
| [Late saving](../docs/operations/sizing.md#saving) | At most 32 versions are unsaved. | Each `status`. The most was 32. | 3,630 |
| | A pass begins after 8 versions. | On a calm cluster, no version is unsaved 8 s after its eighth successor. | 484 |
| | An unsaved version has its new bytes on two hosts, and survives one fault. | The stores' files were read with no help from the product, and all versions were read back after faults. | 1,279 met unsaved |
| | The planned disk is enough. | No publish gets `Full` at 5.5 shares. | 203 |
| Many extents in a request, and the fused writer and reader | Reads are exact. | One model has 12 or 24 ranks, and nothing waits for its saving. | 33,037 |
| [Overlapping views](each-change-once.md) | Each reader gets its own bytes. | Up to four readers of that model share a host, and come and go with new views. | 20,948 |
| [`load`](straight-into-the-arrays.md) | It is exact, or leaves `version` at `None`. Later patches are exact. | New readers load, half of them with short timeouts. | 8,121 |
| Heartbeats and watches of changes | Held versions stay, and `after=`, `readers` and `wait_applied` are as before. | The rules of earlier checks. The count is that of holds. | 51,652 |
| Removals | No poll that begins after a removal gives its version. | The newest version is removed while polls of 0 s have it staged. The count has all rules of removals. | 92,195 |
| Claims | No earlier trainer commits after one. | Three launches in seven claim. | 18,427 |
| A limping leader | It is replaced. | It runs for a fifth of the time. | 3 |

`status --check` has every version saved at once, and the record used to call it four times a second. In 13 of the runs it now looks with a plain `status`, and no trainer waits.

## The record

There were 21 runs on ten hosts, with five voters. They had 555,865 calls, 17,002 commits of 442 launches, and 115,936 reads whose bytes were compared. Another 177,658 reads were cut short on purpose.
The 217 faults were of 51 kinds: kills, pauses, cuts, thin links, far sites' failures, wiped, restored, damaged and full disks, power cuts, and planned restarts. The checker judged 81 promises.

**The checker can fail.** It caught all of 49 lies that were planted in one record. It has nine new kinds of lie for these paths. Two earlier tries each missed one. One lie had changed nothing that was judged, and the other had left a true answer, so both were mended.

Those models are too small for a `load` to fail half way, or to get more connections. So a further run had 288 MB, under five kills and five pauses. Of 90 calls that failed on a reader with no version, 41 left the arrays half written.
None left a version or wrote after it had returned. All 266 comparisons were exact, and all 26 flipped bits were noticed.

## The alarms

Six runs had some.

| Alarm | Verdict |
|---|---|
| 796 reads of one run had wrong bytes. | The tester's fault. Ranks that were threads raced in the function that makes the data, so one step was made twice. That slip gives exactly the checksum of a sampled read in each of the two launches, and the race shows by itself 3 times in 200. The 15 runs that began after it got a lock had no wrong byte. |
| For 20 s, up to 19 versions stayed unsaved, though all stores were up. | [Real](#a-slow-repair), and only a delay. The six that were looked up had two whole chains on the disks. |
| In four runs, a worker that polls a pin with 10 ms got nothing. | The load. Such a poll needs the catalog's answer within the call. On an idle cluster on the same machine it took one or two polls, as in 0.6. Later runs didn't wait for that worker. |
| A `stage` timed out after 8 s while newer versions existed. | Probably the load. It was staging a revert to a version 33 numbers back, and the next call got that. Its error said that it was waiting for a version, which misleads. |
| On disks that were too small on purpose, a store had 67 deltas on a chain, once. | Not traced to its end. That store had failed to compact for lack of room, two others held the extent, and 2.5 s later the chain was gone. It was probably standing in on top of a chain that it had yet to free. |

### A slow repair

A store that was given an extent looked for the pieces of 27 old states in a row, and that took 16 s. Such searches are in nearly every run, also in those without damage.
The cause was read from the code and not proved: the source compacts the chain during the climb, so each later step fails, and each first gives way to the traffic.
The climb is as in 0.6. But repair now starts a pass, and a pass compacts, so the two may meet more often. It was not fixed here. One could skip the wait after a failed step, or anchor the source's chain.

## Leads that came to nothing

- **A poll might miss a removal just after its hold is released.** Thirty cases closed the staged version, let `apply` time out, stopped, killed or restarted the node, ran `release`, or removed the model. No poll gave the removed version.
- **Three reads waited for a paused store for up to 6 s.** A late holder followed by a pause of the other gives a like delay, 4.9 s, and 0.6 takes just as long. That this was their cause is a guess.
- **Nodes log that a hold "had lapsed, and is back", with no silence.** A renewal can name a hold that is still on its way, as in 0.6. One client warned that its version was gone just as a revert to it ended. No held read failed.

## Not covered

- The five minutes after which a version is saved. The trainers were faster, and their eighth version came first.
- Floats, and so the refusal of a diverged step. Also casts, live readers, engines, GPUs and the torch layer.
- How many bytes overlapping views save, and fleets of more than ten hosts.
- Archives, forced majorities, racks, three copies, quotas, and two disks lost at once.
- Faults that destroy data were few, since each waits for a healthy cluster.
