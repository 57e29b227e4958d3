# Simulating the protocol

## The problem

The catalog and its leader are state machines with no I/O, and their bugs need rare orders of events: a retry that
meets a fresh leader, an entry that commits after its proposer has gone. Real processes seldom reach such orders,
and can't replay them.

## Options

| Option | Verdict |
|---|---|
| The real node and client over a simulated network | Not tried. They use memfds, blocking threads, files and the kernel's random numbers, and each would need a seam. `reshard chaos` covers that code instead. |
| Clients written as event-driven state machines | Not tried. The real writer is async code, and a model in another style is hard to compare with it. |
| **The real state machines, with async models of the rest on Tokio's paused clock** | Chosen. The modelled writer and reader read like the real ones. |

Real: `Catalog` and its encoding, `Leader`, placement, layouts, plans, the pull `Scheduler`, seals and the delta kernel.
Modelled: Raft's log (which has [its own simulation](voter-recovery.md)), links, disks, processes, stores, writers and
stagers. A run stays deterministic through one thread, one generator, ordered maps and `biased` selects. A test compares
the fingerprints of two runs of the same seeds.

Each seed picks 3 to 6 stores, rates of loss, delay, duplication and damage, and a pace of faults. It has 90 s of faults
on two models, then must recover with no help. About 15% of the seeds destroy copies faster than repair replaces them.
Those may lose versions, but every other check applies.

## Results

Seeds 0 to 4999 show no violation. They took 18.5 minutes of CPU time on a busy machine, in the test profile.

| In 5,000 seeds | Count |
|---|---|
| Versions committed, read, deleted | 270,353, 704,772, 233,047 |
| Elections; proposals lost; proposals committed by the next leader | 46,367; 17,428; 17,443 |
| Requests to a deposed leader | 850,444 |
| Crashes, pauses, partitions | 92,648, 37,431, 35,799 |
| Wipes, rollbacks, damaged copies found, copies repaired | 8,312, 4,186, 29,396, 241,634 |
| Deltas; missed; doubled | 3,610,699; 28,943; 27,510 |

`cargo test` runs 100 seeds, and fails too if they miss any kind of fault. They catch each bug in
`testing/mutants/sim-*.patch`:

| Bug | Seeds that fail, of 100 | Checker |
|---|---|---|
| Ranks of two launches form one group | 14 | Reading |
| A deposed leader answers `latest` | 22 | Order |
| A held version is deleted | 98 | Deletion in 85; 13 end first as Progress failures, such as a panic |
| A failed confirmation counts, so one copy is acknowledged | 53 | Saving |
| Uncommitted extents are freed after 10 s | 18 | Deletion in 16, Saving in 2 |

## Bugs

| Bug | Found by | Fix |
|---|---|---|
| A leader that started afresh sealed the ranks' retries as a second group, which fenced their first. | Reading the code, then 4 of the first 100 seeds | The catalog lets an opening join only one group. |
| In the same race, a rank could wait for ever for ranks that had been told of the first group. | Reading the code | The leader answers waiting ranks that a new group contains. |
| A late copy of an old opening ended the rank's present group. | Reading the code | Openings that have had a group are passed over. |
| An inventory that was overtaken, or sent to a deposed leader, stayed stale until the store next changed. | Reading the code | The leader asks again every 15 s. |
| Two copies whose stores came back on one host stayed there. | Reading the code | Repair parts them. |
| A removed store stayed in the status for two minutes, as a stager that is down. | Wiping real nodes in turn | The leader forgets it with the entry. |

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

- A bug in the real client, store or stager isn't seen here, and the models must be kept in step with them by hand.
  They leave out racing a slow store, memory budgets and the buffers shared with readers.
- For voters, promise 6 is checked only as far as rebuilding the catalog from an old or missing snapshot.
- Extents have 256 bytes, so each has one chunk and one parcel.
