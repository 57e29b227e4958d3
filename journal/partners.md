# A store shares extents with about eight others

## The problem

A host of the real job writes 136 extents, and dealt their second copies to all 31 other stores. So each of the 496 pairs shared an extent, and any second loss before repair had finished lost every version.

## Options

Fewer partners make fewer pairs fatal, but a dead store's 8.75 GB must then come from fewer links. The risk is the share of fatal pairs times the time without a second copy, which is 20 s of silence and then the copying.
These figures are calculated for 32 stores on links of 325 MB/s, and a test counts the pairs. Beside syncs that never pause, repair has a fifth of the time.

| Partners | Fatal pairs | Copying, s | Beside syncs, s | Risk | Risk beside syncs |
|---|---|---|---|---|---|
| 31 | 100% | 0.9 | 4 | 1 | 1 |
| 16 | 52% | 1.7 | 8 | 0.54 | 0.60 |
| **8** | 26% | 3.4 | 17 | 0.29 | 0.39 |
| 4 | 13% | 6.7 | 34 | 0.17 | 0.28 |
| 2 | 6% | 13.5 | 67 | 0.10 | 0.23 |

By risk alone fewer is always better, since the 20 s dominate. But a dead store's partners also serve its half of each read, which is an eighth more for each of eight, and half more for each of two.
A caller that waits for a version to be saved also waits for the copying. Eight keeps both small, and takes most of the gain.

Each host's turns now repeat after four, and each turn is a permutation of the stores, so the load stays exactly even. Nothing changes for nine stores or fewer. Nor does it if only some stores' hosts write,
since their few partners would get all second copies.

## What wears it away

Repair and levelling pick the emptiest store, which makes new pairs. In a model of 32 stores, in which a dead store is repaired and then replaced by an empty one:

| Stores replaced | 0 | 1 | 2 | 4 | 8 |
|---|---|---|---|---|---|
| Fatal pairs of 32 stores | 26% | 58% | 73% | 91% | 97% |
| Of 128 stores | 6% | 11% | 14% | 21% | 32% |

A dense step or a new layout deals the extents afresh. So this is a gain that costs little, and no promise. Those who need one have racks and three copies.
