# A hold never expires, and a read has a lease

## The problem

Every silent hold lasted an hour. That was too short for a caller who had been told that it held a version ([the bug](bugs/held-version-deleted-in-partition.md)), and too long for a
worker that was preempted in a read ([the bug](bugs/preempted-workers-stop-the-trainer.md)). Nothing tells a lost host from one that is cut off, so no single time serves both.

## Options

| Option | Verdict |
|---|---|
| Every silent hold yields to a publish | Tried in 0.3.0's fix, and taken back: it breaks what callers were told. |
| No hold expires | Each preempted worker then needs an operator. |
| More signs of death | A host that vanishes gives none. |
| **A tenure for each hold, by what its caller has been told** | A read that hasn't returned has been told nothing, so it may yield. `hold()` never expires. A returned `Staged` keeps its hour, since a loop of `stage` and `apply` is no wish to keep a version for ever. |

## When a lease becomes more

A `stage` is a lease while it pulls, and must not yield once it has returned. The leader can tell those apart only if a message passes between them.

| Option | Verdict |
|---|---|
| Take the hour from the start | Workers that loop over `stage` would stop the trainer as before. |
| Raise it in the background, or with the next renewal | A cut just after the return leaves a returned `Staged` as a lease. |
| Keep the tenure in the leader's memory | A new leader must then take every silent hold for the strongest kind. |
| **A log entry before the call returns** | One more round trip and entry for each host, at the end of a `stage`. `fetch` and `lease=True` pay nothing. Its cost on a quiet machine hasn't been measured. |

So every hold begins as a lease, and `Resolve` didn't change. Three races turned up on paper:

- The leader may decide on a yield while a raise is on its way through the log. So `Yield` is an entry of its own, which ends only what is still a lease when it is applied.
- A read that is stuck resolves its version again under the same id, which brings a released hold back as a lease. So renewals name the tenures, and one that is too low counts as lapsed.
- A node shares one hold among the readers that ask together, and a reader that takes over from a dead node can't release it. With no expiry, a closed `hold()` would have stayed for
  ever. So `hold()` shares with nobody, and its client releases it. That costs each rank two entries, where its host had one.

## Who asks for room

| Option | Verdict |
|---|---|
| The leader, when a store is short of room or has refused an extent | A third store often takes that extent, so leases would yield to publishes that fit. |
| **The rank, when it is about to give up** | That is exactly "a publish that would otherwise be refused". |

A host that vanished 10 s ago isn't silent yet. My first plan had the leader find the leases that had missed a renewal, and the publish wait only for those. The plain rule is that it waits while
*any* version is kept by leases alone, since a live read will end too. The price is that a true `Full` comes after two minutes and not 5 s if a paused reader has a lease through a live node.
Leases yield only where all of a version's holds are silent leases, since anything less frees nothing. They yield in any model, because all share the stores.

## Revoked holders

A revoked client can neither renew nor close its hold, and a new leader refuses its lifeline. Letting it go on with those three would let it keep disk for ever. So a hold that a client takes by itself records
its credential, and the revocation's entry ends it. A node's holds record none: its readers outlast a change of the node's credential.
My first version hooked only the entry that releases before 0.4 wrote, and its test used that entry too. The script that had found the bug showed it.

## Checks

The simulation's judge used to excuse a failed read after any 30 s of silence. It now wants an operator's release too, or a lease and a publish that asked for room. Chaos used to drop a client's claim after 10 s
of silence, and now keeps it until the next release.

With 16 reader hosts at 400 Mbit/s, of which half vanish in every second dense sync, the sixth wave used to end in `Full`. Now all seven pass, with 304 reads and none wrong or failed. The publish
that needed the room took 7.9 s, where the others took 1.7 s: it gives the stores their usual 5 s before it asks. That was a debug build on a loaded machine.

The tests of these rules took 30 to 70 s each on real time. Seven scripted cases in the simulation now take 9 s together, an hour of silence included. Six cases that need a kernel share one cluster and one wait.
That merged test, `test_only_a_holders_own_death_ends_its_hold`, failed in 2 of its first 35 runs under load. The two ran side by side, and failed after as long as a pass takes. I hadn't kept their output, and
the 28 runs since have passed, so the cause is unknown.
Later it failed in 2 of 21 runs, again the first two and side by side. Both lacked the holds of the two paused readers whose nodes had gone. Those are just the holds that would end if something had killed every holder,
and reading the claims' code found no race. The test now checks that those two live, so the next failure will tell. It did: [the kernel had killed them](bugs/test-of-holders-fails-when-its-shell-ends.md).

## Proof of death

Since release 0.6 a returned `Staged` [has a hold of its own, which never expires](bugs/returned-staged-expires-after-an-hour.md), and leases [yield only where that helps](yielding-room.md).

A node's next process disowns every hold for which it finds no claim. That [took a missing file for a death](bugs/cleaned-runtime-folder-ends-a-live-hold.md), and [failed at a new address](bugs/helm-upgrade-strands-a-workers-hold.md).

| Option | Verdict |
|---|---|
| A new id for each process, and only a claim that is found closed ends a hold | A lease that a node took just before it died has no claim, and would stay for an hour. |
| The node makes missing claims again | A paused reader can't take the new file's lock. |
| **The id follows from a random token among the claims, and not from the address** | The token is replaced if any file goes missing, and nobody speaks for the old id. It is older than its claims, so a cleaner that goes by age takes it first. |

Deleting only the claims while no node runs would still end their holds.

My first version made the token only with a node's first hold, to leave fewer files behind. The node's id then changed after it had named its lifeline, so a death within the next 3 s had no proof. Two scenarios showed that.
