# Comparing two versions

**Decision.** The client pulls the uncut deltas between two versions and adds up their steps. Where that isn't possible, it reads both versions in batches.

## The problem

A user who wanted to know which nine elements had changed read both versions with `store.get`, and compared them in NumPy. A version's `changed_fraction` is for the whole model, against the version before, and estimated for an extent that went whole.

## The roofline

The least that must move is the deltas, and the least work is to decode them. A step is the new value less the old, so an element is unchanged exactly if its steps add up to zero. That needs no base.

## Options

| Option | Moves | Work | Verdict |
|---|---|---|---|
| Add up the counts in the deltas' headers | Nothing | None | It is wrong for an element that changes twice: eight versions had about 43 million changes, and 40.6 million elements differed. |
| Have the stores compare | Nothing | Both versions from their disks | Stores know nothing of tensors, and the two versions may have other holders. Not built. |
| Patch zeroed arrays with a reader, and count what isn't zero | The cuts | A pass over the model, and the stores cut | Its cost follows the model, and not the changes. Not built. |
| **Pull uncut deltas, and add their steps** | The deltas | By the change | Chosen. Owners already ask for these, so no message is new. |

An extent with one digest in both versions isn't asked for. Deltas count only if their digests lead from the one manifest's to the other's, and each has its writer's checksum.
If the deltas have been compacted, the store gives the two states' [difference](catching-up.md). Two versions of 80 MB that were 80 apart cost 0.25 MB. If an extent comes whole, its other state is pulled too, so one dense extent doesn't make the rest move.

Versions of different layouts are read as the same boxes of both. A relaunch's [origin](origins.md) has deltas across layouts, but only a reader that has the old version can check an origin, so a diff doesn't use it.

## Measurements

These are from four cores of a busy machine, with three nodes on loopback, so only the CPU times and bytes are to be trusted. Each version changes 1% of the 16-bit elements. The times are the command's, and the middle of three runs.

| 1 GiB in 256 tensors | Seconds | The client's CPU-seconds | The nodes' | Received, MB | Memory, MiB |
|---|---|---|---|---|---|
| `store.get` and NumPy, once | 7.7 | 5.0 | 8.5 | 2,147 | |
| Adjacent versions | 0.08 | 0.03 | 0.03 | 7 | 29 |
| Eight apart, backwards | 0.18 | 0.51 | 0.09 | 55 | 85 |
| Every element differs | 0.77 | 1.04 | 0.76 | 2,148 | 473 |
| Another layout | 2.3 | 3.0 | 2.7 | 2,148 | 543 |

A model of 2 MB takes 0.02 s in each case, which is the command's start. Python's call took 0.01 s there, and 0.05 to 2.9 s for the large model.

The first version summed even a lone delta's steps in a scratch array of 4 MB for each extent, and took 0.16 CPU-seconds for adjacent versions. A lone delta names only lanes that differ, so it now needs no scratch, and takes 0.03: about 6 ns for each change.
Reading boxes costs three times as much as comparing extents. It packs and copies each byte, into fresh memory. It is the rare case, and was left simple.
