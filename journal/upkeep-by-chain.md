# A store's upkeep looks only at the chains that have changed

## Problem

A store's processor time grew with its files. With 128 stores in memory and 480 extents on each, one sparse version cost the
stores 14 CPU-s at version 2 and 51 at version 10, and its commit went from 1.1 s to 2.7 s.

Four stores show the same, if a patch to the leader cuts 1.4 MB into 960 extents. With 2% changed, a version cost the one store
that doesn't vote 0.07 CPU-s at first and 0.9 at version 48. A release build's profile of all processes began like this:

| Function | Own time |
|---|---|
| `Index::in_use` | 10.5% |
| `Index::chain` | 8.2% |
| `Index::needed` | 6.9% |
| `BTreeMap::insert` | 6.3% |
| `Index::is_a_gap` | 3.5% |
| `Index::inventory_since` | 3.5% |

Two things walked every chain under the index's lock:

- Collection ran after each heartbeat that followed any change, and after **every fold**. A version has one fold for every 32
  extents, so this cost grew with the square of the extents.
- Taking stock of the room made four walks after every heartbeat, even on an idle store.

## Choice

A parent has the same index as its child, and `Link::check` refuses any other link from a peer or a file. So nothing about an
extent depends on one with another index. The index notes the indices at which anything changes, and both walks keep to those.
A change of the open groups, the far sites' bases, the store's tightness or the leader's word on what it lacks covers all indices.

Collection runs at the same moments as before, and applies the same rule. It frees nothing outside its scope, so a forgotten note
could only free a file late, or leave a count stale.

## Gains

The build has `opt-level = 1`, and the variants ran in turn on a machine whose load went from 30 to 280. The figures are the CPU-s
of all four nodes for one version, as the mean of versions 23 to 32, published back to back. They include the leader's work.

| Variant | In memory | On disk |
|---|---|---|
| Before | 1.35, 1.36, 2.16 | 3.56, 5.09, 3.51 |
| Full walks, but one count for both disk and memory, and no search for gaps without heirlooms | 1.13, 1.53, 1.59 | |
| That, and collection by chain | 0.52, 0.84, 0.73 | |
| That, and counting by chain instead | 1.16, 1.53, 1.60 | |
| Both | 0.49, 0.86, 0.82 | 1.74, 1.70, 2.14 |
| Commit before, in seconds | 0.40, 0.41, 1.00 | 1.24, 2.98, 1.58 |
| Commit with both | 0.13, 0.46, 0.34 | 0.63, 1.23, 1.99 |

Versions 2 to 5 gain nothing: one store took 0.052, 0.051 and 0.071 CPU-s before, and 0.057, 0.072 and 0.070 with both changes.
Counting by chain gains nothing in this table, because every chain changes between two
heartbeats. It gains when a trainer computes between versions. With 24 versions, four seconds apart, the whole run took 40.7, 39.5 and
39.8 CPU-s without it, and 33.0, 32.0 and 33.1 with it. Those six ran side by side.

## Wrong guesses, and what is left

The first guess was that heartbeats were to blame, and that upkeep should wait for a change. But collection already did. The cost was
that one fold made it look at all chains.

These still grow with the files, and were left. The shares are of all processes' time late in a run, after the change.

| What | Share | Why it stays |
|---|---|---|
| `Index::chain`, several times for each put and confirmation | 16% | It walks only the chain concerned, which has at most 64 deltas. |
| Collection and counting | 9% and 7% | Each version changes every chain. A walk also passes over the keys that are out of scope. |
| The inventory, made whole after any change | 3% | Remembered soundness could go stale, which would be a wrong answer. |
| Matching spares and planning the scrub | 3% | They are plain scans. |

The leader still decodes whole inventories. Sending differences would change the protocol.

## Tests

`chain_tests/upkeep.rs` gives two stores the same random puts, folds, frees, anchors, damage and checks. One is made to look at
everything each time, and both must keep and count the same. Of eleven lines that note a change or bound a walk, removing any of ten
fails it. The note of a file's first check has a test of its own. Another test counts the extents that a heartbeat walks.
