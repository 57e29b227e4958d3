# Going back without copying

## A revert shares its original's extents

An extent's digest covers its name, and so the publish that made it.

| Option | Verdict |
|---|---|
| Publish the old bytes again | Needs a client with the whole model, and the time of a whole version. |
| Have stores add a delta from the newest state to the old bytes | A rebuild of every extent on both holders before the commit, with new digests that no writer vouches for. |
| **A second number for the same publish** | One log entry. Stores and hosts name everything by publish, so they need not know. |

The catalog maps a publish to the oldest version that has it, moves a holder in all of them, and frees the extents with the last. Those two look through the model's versions,
which is cheap beside the log entry that they come with, so there is no index to store. A writer that asks again for its outcome still hears its own number.

## A revert has its holders confirm

At first a revert was only that log entry, on the guess that a version which exists has its two copies. It has them only between faults. A check of the promises on real nodes got
reverts acknowledged with one copy, 25 s after a store had lost its disk; with no copy in reach, which made `latest` unreadable for every worker; and in memory, under a model that asked for the disk.

| Option | Verdict |
|---|---|
| Trust the leader's inventories | No round trip, but they trail a death by 3 s and a deleted file by 5 s, and a new leader has none. |
| **The `Confirm` round of a publish** | One round trip to all holders at once, and the same meaning of "two copies". It also finds files that went unnoticed, which starts their repair. |

On five nodes of one busy machine, in a debug build, the median of 100 reverts of a 32 MiB model took 4.2 and 4.8 ms in two runs. A pin, which is one log entry, took 1.9 and 1.6 ms.
The real price is that a rollback waits while a holder is down, for 20 s and the repair: 21.7 s at most in those runs, over 563 reverts among kills, wipes and partitions.
Moving a pin promises no copies, so that stays the way that never waits.

| Who tries again | Verdict |
|---|---|
| The leader, keeping the call | It needs timers, and the caller needs a second request to learn what its timeout waited for. |
| The session, on `Unavailable` | It takes that for a voter's fault, tries the others, and asks several times a second. Each round looks at every file of the version's chains. |
| **The caller, on `Unconfirmed`** | The leader keeps only a round that is in flight, and the answer is the text of the timeout. While a holder is known to be silent, no store is asked. |

The entry names the confirmed version by number, since a pin may move during the round. If that version, its stores' hosts or the model's durability have changed when the entry is applied,
nothing is recorded, and the caller starts over. Refusals are entries too. From the leader's memory, a retry could hear "never" while its first attempt was still on its way through the log.
A version is called lost only after an attempt has failed, because a new leader's first inventories can be older than the last commit.

A version in memory under a model that now asks for the disk is refused. Syncing it needs more than a store that saves on `Confirm`: repair takes an extent's durability from the oldest version that has it,
so all of them would have to be upgraded, and a copy in flight that was ordered for memory could still replace a synced one. That is much machinery for the few versions around a change of setting.

## Steps are undone on the store

| Option | Verdict |
|---|---|
| Readers subtract | Every kernel, the merge of hops and the owners would need a direction. |
| Rebuild both states and compare them | Two rebuilds of each extent, and the later version's whole chain must be there. |
| **The store turns each delta into its inverse** | The result is an ordinary delta, so nothing after the store changes. |

A step's inverse is its negative. The store lays the steps out as two made-up states, zero on the lower side, and has the usual encoder compare them the other way round,
so the inverse gets the same forms and about the same length. No digest can check it, and the sums that readers check come from the inverse itself. So the store checks the delta
against its writer's checksum first, and afterwards decodes the inverse and compares it with the delta.

A reader on another branch, as when a trainer is relaunched from the reverted version and the reader missed the revert, would need some steps undone and others done. It gets the version whole.

## What faults found

Chaos and the simulation now revert, move a pin and follow it. The first chaos run with them broke two rules, both in code that took a publish for a version.

| Finding | Cause | Change |
|---|---|---|
| `fetch` returned the revert's number, and `reader.version` gave the original's | A call reused what an earlier one had staged if the publish was the same | The number must be the same too. |
| After a forced majority and a revert to before it, a client refused every version since the force | It dated its highest number by the writer group, which is the original's | A revert is dated by the band of its number as well. |

## Following a pin

The wait is a watch at the leader, and the selector is checked again in the entry that takes the hold. A pin that moves away and back in between therefore never gives the version
that the reader has. A pin that doesn't exist yet is waited for, as `after=0` waits for a first version.
