# Simulating the product

## The problem

The bugs of a commit, a hold or a repair need rare orders of events: a retry that meets a fresh leader, an entry that
commits after its proposer has gone. Real processes seldom reach such orders, and can't replay them.

The first simulation ran the real catalog and leader among models of the writer, the stager and the store. The models
drifted: their writer gave up on unreachable stores after 30 s, and the real one after 120 s. A bug in the real ones
could never show, and the delta path was about to be rewritten.

## Options

| Option | Verdict |
|---|---|
| The real state machines, with async models of the rest | The first choice. It was cheap, 0.22 s a seed, and drifted. |
| Clients written as event-driven state machines | Not tried. It would have meant rewriting the writer and the reader. |
| A runtime for each process, stepped in turn, as turmoil does | Not tried. Every process would be stepped through each of about 200,000 idle milliseconds. |
| Replacing `getrandom` and the clock at link time | Not tried. It needs no seams, but Tokio mixes a process-wide counter into its seeds, so parallel runs wouldn't replay. |
| **The real client and node on one paused Tokio runtime, behind four seams** | Chosen. A seed takes about 1.8 s of CPU. |

| Seam | The product's | The simulation's |
|---|---|---|
| `Environment`: tasks, blocking work, randomness, surroundings | The process | A set of tasks that is paused and killed together |
| `Transport` and `Link`, under frames, keepalives and patience | Sockets, TLS and the handshake | Queues that delay, lose, duplicate, damage and partition, and pass descriptors |
| `Disk` | A folder | Files with a page cache, which tear, fill up, flip bits and go back in time |
| `Consensus` | Raft, which has [its own simulation](voter-recovery.md) | One log, with proposals in doubt and leaders that learn late |

Each seed picks 3 to 6 stores, rates of loss, delay, duplication and damage, and a pace of faults. It has 90 s of faults
on two models, then must recover with no help. About 15% of the seeds destroy copies faster than repair replaces them.
Those may lose versions, but every other check applies.

## Replaying a seed

A test compares the fingerprints of two runs of the same seeds. Clippy keeps other clocks, generators, spawns and hash
maps out of the four crates that the simulation runs.

- Tokio's `select!` and `watch` draw from a generator that only an unstable flag can seed. So every `select!` is
  `biased`, and each wake goes through a dispatcher that sorts the woken tasks and then shuffles them by the seed.
- The first two runs still parted after 7 s. The pool of idle connections was a `HashMap`, in a crate that the lint
  doesn't cover. Nothing iterated over it, but dropping it closed the connections in a random order.

## Judging real stores

A judge asks one function which extents a machine could give. It opens a copy of the disk's synced part and verifies
every file. A freed file lingers with its header, so a file counts only while the store lists it too. Frees are found by
comparing a store's inventory after each step of its node. The ids of holds and publishes, which the client doesn't
show, are read off the wire.

A blocking write is one step, so no crash could fall inside it. The disk therefore keeps, now and then, its state in
the middle of a write, and the node is crashed back to that state before anything has heard of the write.

The models could skip a delta or apply it twice. The real code can't be told to, so links now replace a payload with an
earlier one of its length, or blank its end, and readers' arrays are put back to the version before.

A hold lapsed under a reader in none of the first 100 seeds: the real reader renews its hold itself when its node is
silent. Lagging readers now sometimes have their whole machine paused for 30 to 70 s, which gave 5 lapses. Later only
one seed in 90 had one, so any change that shifted the seeds failed the default run three times in ten. Two runs in five now also pause a holder after the faults, and half of those release its hold: about 20 lapses in 100 seeds.
For the same reason every second run splits a chain between its holders. The mutant that frees the base below a gap had passed all 100 seeds, and now fails 6 of the first 32.

One alarm was the judge's own. A reader was paused while its node told it, truly, that a version was lost. The version
was deleted before the reader woke, so the judge found no lost extent. It now remembers which versions died lost.

Chains of deltas outdated three rules. A freed file may stay while a listed extent rests on it. Bytes survive a lost
header if an audit with the headers put back finds them. And damage that no store has noticed was always excused at a
commit, which now covers a delta whose base a fault has damaged.

Five more alarms were the judge's own. Two of the first 100 seeds said that an extent had no good copy left, which looked
like lost data. In the one that was traced, each disk's audit showed the extent intact on both holders. The others came
from a sweep of about 600 seeds, and each was a commit on damage that its store hadn't met in time.

| The judge missed | It now |
|---|---|
| A base that repair has mended for a later version, and not listed yet. That twin cancelled the file without a header. | Counts the file without a header for as long as it is there. |
| Damage below deltas that are only in memory | Follows their parents too. |
| Damage in a base whose own version is gone | Records every file that a fault hits, listed or not. |
| Damage in a compacted base, while the freed base before it lingered as a spare and still gave the bytes | Records files, not states. |
| A delta that a redo or a repair made sound after the ranks were done | Excuses it like one that was sound then. |
| Silent damage in a deleted version's file, below deltas that are only in memory. The copy still counted, so the other holder was wiped at once. | Counts a copy in memory only if its files are sound. |
| Silent damage in an uncommitted delta's own file, which repair made count again by mending the files below it | Excuses it like damage in a delta that counted all along. |

## Results

`cargo test` runs 100 seeds, and fails too if they miss any kind of fault. They catch each bug in
`testing/mutants/sim-*.patch`:

| Bug | Seeds that fail, of the first 32 | Checker |
|---|---|---|
| The writer reports a failure without asking for the outcome | 8 | Refusals |
| The stager ignores a parcel's checksum | 14 | Reading |
| The store keeps an extent that was damaged on its way | 15 | Saving in 14, Reading in 1 |
| Ranks of two launches form one group | 4 | Reading |
| Reopened ranks are taken to be in step | 16 | Reading |
| A deposed leader answers `latest` | 7 | Order in 6 |
| A held version is deleted | 29 | Deletion in 24 |
| A failed confirmation counts, so one copy is acknowledged | 22 | Saving |
| Uncommitted extents are freed after 10 s | 8 | Deletion in 7, Saving in 1 |
| A moved copy is freed without checking the holders | 1 | Saving |
| A revert takes the newest version | 6 of the first 8 | Reading |
| A revert asks no holder | 15 of the first 24 | Saving |
| A pin's follower never goes back | 4 of the first 4 | Progress |

## Bugs

| Bug | Found by | Fix |
|---|---|---|
| A leader that started afresh sealed the ranks' retries as a second group, which fenced their first. | Reading the code, then 4 of the first 100 seeds | The catalog lets an opening join only one group. |
| In the same race, a rank could wait for ever for ranks that had been told of the first group. | Reading the code | The leader answers waiting ranks that a new group contains. |
| A late copy of an old opening ended the rank's present group. | Reading the code | Openings that have had a group are passed over. |
| An inventory that was overtaken, or sent to a deposed leader, stayed stale until the store next changed. | Reading the code | The leader asks again every 15 s. |
| Two copies whose stores came back on one host stayed there. | Reading the code | Repair parts them. |
| A removed store stayed in the status for two minutes, as a stager that is down. | Wiping real nodes in turn | The leader forgets it with the entry. |
| A relaunch under the same run name, one step behind after reopening, was told that its step was saved. The version was the earlier launch's. | 2 of the first 750 seeds with the real writer. The model had ignored that answer. | The version counts only if no group of that run has started afresh since. |
| A copy with durability `memory` that was mended on a full disk left its damaged file for good. The leader saw a sound copy, and never came back. | 1 seed in about 4,000 | The store tries the write again every 5 s. |
| Stores stayed uneven, because the new one rested for versions that a rank had begun before it heard of the shift. | 2 in about 9,000 | See [levelling](levelling.md). |
| A surplus copy was freed on a check from before the copy had moved away and back. A holder had lost its own since. | 2 in 5,000 | A move voids the checks. |
| A compacted base that had lost its headers on both stores was never looked for, since older deltas led past it. | 1 in 5,000 | Repair asks for every state of the chain whole. |
| Each connection's task took 187,480 bytes, because nested futures are stored more than once. | The simulation's stack overflowed | Long work is boxed, which leaves 7,888. |

A wrong guess: the simulation was expected to find the stale inventory, and 1,200 seeds passed without the fix. The
likely reason is that the last launch makes every store report again. Copies are now also checked before that launch,
but it is a unit test that guards this fix.

## Flat over 1,000 versions

`cargo test --test scenarios flat -- --show-output` publishes and reads 1,000 versions of 64 KiB on three real nodes.
These are the highest values among the nodes, once deleted versions have been freed:

| After version | Buffers, bytes | Extent files, bytes | Descriptors | Raft entries | Resident, KiB |
|---|---|---|---|---|---|
| 250 | 262,144 | 368,640 | 55 | 307 | 21,132 |
| 500 | 262,144 | 368,640 | 55 | 543 | 21,468 |
| 750 | 262,144 | 368,640 | 55 | 267 | 21,568 |
| 1,000 | 262,144 | 368,640 | 55 | 503 | 21,604 |

The test bounds all but the last column.

## Limits

- TLS, the handshake, the node's folder, the spill file and the system calls behind `Disk` don't run here. A sync that is missing
  from those calls is for `reshard chaos` to find.
- The judge counts a delta as good while a lingering spare still gives its bytes. It also counts one in memory until its
  store meets the damage below it.
- Links take every write whole, so nothing waits for bandwidth. Memory budgets are never reached.
- For voters, promise 6 is checked only as far as rebuilding the catalog from an old or missing snapshot.
- Extents have 1,024 bytes, so each has one chunk and one parcel.
