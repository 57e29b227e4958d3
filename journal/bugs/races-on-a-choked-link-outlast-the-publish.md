# Races on a choked link outlast the publish

## Found by

The run of [a long queue](long-queue-silences-a-rank.md), once its ranks stayed in their group.

## How it showed

A trainer host had 27 MB of deltas for a link of 5 Mbit/s. It sent 86 MB in 137 s, and then the publish failed with "can't store two copies on different hosts". Nothing was lost.
With 28 MB on 2 Mbit/s, one run of two failed in the same way after 250 s, in an extent's third round.

## Cause

The 120 s for which an extent waits for stores counted from its first round, also while its bytes moved. After that, one round in which each store seemed silent ended the publish, and a long queue makes stores seem so.
Races bring that time closer. A late holder gets a stand-in, and a late stand-in another. Where the delay is the writer's own link, the copies only share it.

## Fix

The time in which a store was taking the extent doesn't count. A silence ends a put, so a put that has lasted longer than its patience had a store at work until that long before its end.
The last silence of each put counts, so stores that always fail halfway still end the publish.

Three of three runs on 2 Mbit/s then committed, in 214 to 353 s.

## Tests

`a_publish_that_has_long_been_sending_on_a_choked_link_outlasts_a_short_break` in the simulation, and `only_silence_and_refusals_count_as_waiting`.
The same story with deltas ends otherwise: the simulated link takes each short delta as one message, so its queue silences the rank for over 40 s, which ends a group by design.

## What is left

The races remain, and cost time. Eight ranks on one host, with six stores and a queue that drops nothing:

| Deltas, MB | Link, Mbit/s | Sent, MB | Commit, s |
|---|---|---|---|
| 20 | 5 | 37, then 69 for the next version | 59, then 111 |
| 36 | 5 | 51, then 163 | 82, then 261 |
| 61 | 5 | 71 | 113 |
| 28 | 2 | 54 to 88 | 214 to 353 |

A rank could race no store until another has been in time, which would show that its own link works. But a rank with few extents would then wait for a slow store, which is the far commoner fault.
The leader can't reach the host's own store through such a queue either, so some of those bytes may be repair's.
