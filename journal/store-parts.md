# The store's parts

## The problem

`Store` had 28 fields, and its methods were spread over 18 files. Any file could touch any field, so the files only
looked separate. Reading the store for a change to confirmation meant reading all of it, and nothing showed that a fold
must never wait for a repair.

## Options

| Option | Outcome |
|---|---|
| Four parts: chains, ingest, verifier and compactor | The first plan. Reading the calls showed three more clusters that none of the four could own without a circle: memory (used by all four), copying from other stores (used by ingest, and using the verifier), and serving. |
| Seven parts, with `Store` passing each call on | 25 methods of one line each. Dropped. |
| Seven parts, of which the four that answer requests are public fields | Chosen. The node calls `store.ingest.put` or `store.server.answer`. |
| Actors with channels | Not tried. The parts share one index under one lock, and a message for each look at it would be on the sync's path. |

## The result

Each part holds the parts before it, and the compiler refuses a call in the other direction.

| Part | Owns |
|---|---|
| `Chains` | The index, the files, the disk's health and the threads that read |
| `Cache` | The memory budget, its pools, and the permits for reads beyond it |
| `Compactor` | The chains that are due, the turns to fold, and the accounts of room |
| `Verifier` | The proofs under way, and the scrub's deadline |
| `Repairer` | The turns to copy, and the sources that have failed |
| `Ingest` | Admission, and the turns to write |
| `Server` | The cuts that wait for their hosts, and the outlet |

Running work on another thread needs an `Arc` of the part whose method runs there. That is the trait `Part`, so that the
four ways to wait for a disk are still written once.

I expected the verifier to lie below the compactor. It can't: settling a chain may have to save a copy that was only in
memory, and saving on a full disk folds.

No behaviour changed. The move was made by a script that cut whole functions out by name, and 23 mutants had to be
written again for the new paths.
