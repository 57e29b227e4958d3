# A keeper serves a bit that flipped after its last check

Fixed. It gave wrong bytes, with no error.

## Found by

Reading the code (a model). A keeper checked a base against its seal, and then served it for 2 s without looking again. Each parcel got a new checksum, so the asker took a flipped bit for sound.
While joiners kept asking, a base was always inside such a window.

The simulation flipped thousands of kept bits and never showed this, because its hook also cleared the time of the last check. Failing memory does no such favour. Without that line, the old test failed at once.

## Fix

A keeper makes the parcel, checksums it, and only then checks the chunks that it read. Damage from before the checksum fails that check, and later damage fails at the asker. After a failure the keeper drops the extent and tries once more.

| What is served | What ties it to the writer |
|---|---|
| Packed bytes, whole pieces, and hashes for `assume=` | The seal, checked after they were made. A remembered hash that is damaged later matches nothing, which costs a pull. |
| A rebuilt or folded base | The seal of its own state when it is built, and then the rule above |
| Cuts, merged ones too | Each delta's checksum, now also after the cutting. From then on the cut's sum, which the reader verifies. |
| Uncut bases and deltas, for keepers and for `rescue` | The receiver checks them against the digest, or the delta's checksum. |
| Parcels that are passed on | They keep the checksum that their store gave them. |

| Option | Why not |
|---|---|
| A shorter window, or a check before each parcel | A window remains, however short. |
| Checksums of 512 bytes, so that a parcel checks only its own runs | By my reckoning 5 passes over an extent where 16 column hosts now cost 17, but with a second table to build and keep for every base |
| **A check after each parcel** | Chosen. A parcel of columns touches every chunk, so it costs a pass over the extent. Parcels share the check of a chunk if all were made before it began, which a counter tells and no clock. |

## What stays trusted

Stores, owners and staging buffers were left unchecked, for speed. They were [fixed later](flipped-bit-in-memory-reaches-readers.md).

## Tests

`damage_just_after_a_check_reaches_nobody`, `a_piece_that_is_pulled_whole_has_no_damage` and `damaged_bytes_are_never_served`, in `testing/sim/src/fleet/keepers.rs`. All three failed before the fix.
No test flips a delta in the middle of its cutting.

The new timing also made `keepers_stay_within_their_memory` fail, with too little kept. Parcels that a keeper had passed on for the last version filled its room, so it declined the next deltas, and their bases were then of no use. Those parcels now go first.

At first every check waited for a thread, which takes up to 40 ms in the simulation. A whole version then added 3.8 round trips in one seed, where its test allows 3.75. A check of up to a parcel's length now runs at once, and that seed gives 3.3.
