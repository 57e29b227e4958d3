# A new layout begins with an origin

## The problem

Deltas, stencils and sums are all counted in an extent's bytes. A trainer that came back with another world size, or followed an import, had other extents. So its first version went whole, and every worker pulled
its whole view. With 8 trainer hosts becoming 7, and 2% changed, 16 workers pulled 72 times a step's bytes.

## The design

1. Each rank [fills its snapshot](filling-the-snapshot.md) by a resharding read of the newest version.
2. The rank puts each filled extent on two stores. Those extents are the group's *origin*, and the first publish puts ordinary deltas on them.
3. A reader that has the old version asks for cuts from the origin. With each cut the store gives the sum that the piece has in the *new* version, taken from the committed bytes.
4. The reader subtracts the cut's own value, and has the sum that its piece must have now. From there it is an ordinary read: check, then patch, and pull a piece whole if it doesn't fit.

## Nobody verifies the origin

The first plan had a third party verify that the new bases equal the old version. A reader would then check its old sums and take its new ones in one pass. It was not built, for these reasons:

| | A verified base | Sums from the store |
|---|---|---|
| Verifying | One more resharding read of the whole model, and an entry in the log to say that it passed | Nothing. One holder reads each extent when the first reader asks. |
| What a reader trusts | The verifier, and that its arrays didn't change between two sums | Only the sum of the committed bytes |
| The reader's memory | A new call, or two passes, on the host and on every device | The calls that it has. The pause is that of any sync. |
| A tensor that was added, or has changed its shape | No bridge at all, or a rule for each tensor | It is zero in the origin. A reader that had some of it pulls those pieces. |

The check is end to end. Whatever the writer has put in the origin, a reader patches only a piece that will then have the committed piece's sum.

It has a price. Owners have only deltas, so they can't give those sums, and this one sync goes from stores to twins without owners. And the stores read the model once during it, from memory if the origin is still there.

## The origin is no version

| Option | Verdict |
|---|---|
| A hidden version in the catalog | Numbering, retention, repair and every listing would need a rule for it, and ranks would have to agree to commit it. |
| No origin: the first publish goes whole, with a delta beside it for readers | Workers pull little, but the sync still waits for two whole copies, 16 s at the real size, even if the trainer had minutes after opening. |
| **A base that only the stores know** | Chosen. It is what a deleted version's files already are: the ancestor of a chain. |

An origin's id is its group, and a negative sequence that hashes the old version's publish. So it sorts before the group's publishes, belongs to the group's credential, and any reader can work out its name from what it has and what it wants.
A reader at another old version asks for an origin that doesn't exist, learns that before it pulls anything, and reads whole. The catalog has one line about origins: one is dead when its group has committed or ended.

An origin that gets a whole extent in place of a delta would cost a version's room. So a store frees an extent's origin before it takes that whole extent.

## Mirrors

A mirror is packed in its layout's order. It is copied into the new order once, which takes a second mirror for a moment, and is then summed. Its sums used to be trusted whenever its contents had the right name.
After a change of layout they are the real ones and may differ from the patches', so they are now compared first.

## Measured

Eight trainer hosts became seven, with 2% of a 235 MB matrix changed. Sixteen workers each read a quarter of its columns. The counts are the kernel's, for each host's network namespace.

| | A usual step | The first in the new layout |
|---|---|---|
| Workers received, of their demand | 0.014 | 0.013, where a whole read is 1.016 |
| Store hosts received, in models | 0.012 | 0.888 from the first `publish` on, which came 2 s after opening |

The seconds come from two trainer hosts of 1.09 GB each, a quarter of the real job's, and two reader hosts. All were on one 32-core machine, with links capped at 2,200 Mbit/s. The trainer went between 16 and 15 ranks.

| Sync | Three runs, s | Readers received, MiB |
|---|---|---|
| A whole version, which a new layout used to cost | 8.18, 8.20, 8.35 | 2,072 |
| Undisturbed, 2% changed | 0.20, 0.20, 0.20 | 38 |
| A new layout, published at once | 4.51, 4.91, 5.00 | 25 |
| A new layout, published 8 s after opening | 0.31, 0.43, 2.15 | 25 |
| Half that size: a whole version | 4.24, 4.25, 4.25 | 1,069 |
| Half that size: a new layout with all weights different | 4.37, 4.44, 4.48 | 1,069 |

The floor of a publish that comes at once is the origin's second copy: 3.9 s here, and 15.8 s at the real size, which is over the deadline. In the run of 2.15 s the publish still waited for its fill. Saving was twice as slow in that run too,
but the cause was not traced. Readers receive less than usual because no owner takes uncut deltas.

## What is left out

- **An import makes no origin.** Its ranks publish in turn, so most would have stored their origins before they had compared anything. An import of other weights would move three times the bytes.
- **A reader that was behind** when the layout changed reads whole. So does one that slept through a second launch. Serving those would take two rounds of patches in one `apply`.
- **A publish that comes at once blocks until the origin is stored.** Comparing overwrites the snapshot, so going ahead would take a second snapshot.

## A mistake on the way

For a while an extent's upload began just after the snapshot had taken the extent. A publish that was waiting could compare its last extent and stop the fill in between, and that extent then went whole.
The test of every kind of reader failed in one run of twelve under load. The upload now begins first.
