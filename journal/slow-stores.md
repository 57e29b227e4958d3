# Slow stores and dense steps

## The problem

At 30% changed, [two slow stores held up 96 machines](where-the-time-goes.md) for 21 s, and the median store received twice its deltas.

A writer had one answer to a put that was slow after its stand-in had been asked: it offered the extent to one more store as a *holder*. That store must copy the whole chain, from the slow holder or over the slow writer's link.
The chains of two stores have 17 GB, and that version's deltas 14 GB, so this fits the surplus. It isn't proved, since that run kept no logs.

## The rule

Once one holder has the delta, a stand-in is all that a round lacks. So a slow stand-in is now raced by another stand-in, after a time that doubles, and no chain is copied.
If neither holder has answered, they get a second wait, twice as long as the first, before a new holder is asked. A holder that refuses or is silent is handled as before.

## On one machine

Six stores and 48 writers published 269 MB with 30% changed, which makes 28 MB of deltas. Two stores had a fault for two versions. Each cell is one run on a busy machine: the megabytes that stores received, and the commit's seconds.

| Fault | Before | After |
|---|---|---|
| Two limp | 35 in 1.2, then 91 in 7.0 | 27 in 0.6, then 61 in 3.8 |
| Two neighbours' disks are slow | 86 in 3.0, then 56 in 0.3 | 52 in 2.8, then 84 in 1.0 |
| Two others' disks are slow | 66 in 2.9, then 65 in 0.7 | 78 in 3.1, then 69 in 0.6 |

**So the surplus is reproduced, but the rule's gain isn't shown.** Deltas this short seldom take the 5 s after which it matters. With slow disks the surplus has other causes, by my count: two of six stores need stand-ins for two thirds of the chains, which is 18 MB,
they fetch those deltas later, and the few chains that lie on both must move. Among 32 stores that is a quarter of the deltas.

## What is left

A store's link was cut to 5 Mbit/s, with a queue of 64 MiB that drops nothing. The second version of 30% then filled that queue, every call of that host timed out, and its silent ranks ended the writer group, with either rule.
That queue holds 100 s of the link's bytes. The host's own deltas fill it, and [a rank now outlasts that](bugs/long-queue-silences-a-rank.md). But [their races still cost time](bugs/races-on-a-choked-link-outlast-the-publish.md).
