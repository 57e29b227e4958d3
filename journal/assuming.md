# A reader may start from arrays that it didn't fill

## The problem

An engine loads a checkpoint before it subscribes, and a restarted worker may still have its memory. Both pulled their whole views, though they had nearly all of them.

## The design

`assume=` names the version that the arrays probably hold. The reader asks the stores for a *fingerprint* of each piece: its BLAKE3 hash and its linear sum, 24 bytes in all. If few pieces differ, that version becomes
the reader's base, with the stores' sums. The first read is then an ordinary one, whose check finds the differing pieces and pulls them.

## Options

| Question | Options | Choice |
|---|---|---|
| What to compare | The linear sum alone needs no new hashing. But it is linear and has no secret, so a crafted checkpoint could differ and still have every sum right. | BLAKE3. If a piece with the wrong hash has a sum that the first read's check would accept, that read is whole. |
| Where the hashes come from | The seals have only CRCs of whole chunks, and a reader's piece is rarely whole chunks. Writers can't know the readers' stencils. | A store packs and hashes the piece, and remembers the answer for the engine's other replicas. |
| When | In the first `apply`, the arrays are surely at rest, but hashing would lengthen the pause, and `stage` must know beforehand whether to bring patches. | When the reader opens. A later write is caught by the usual sums. |
| A wrong guess | An error would stop a worker whose base was only deleted. | A warning, and a whole read. |

## A wrong first design

At first the reader only refused a piece that had the wrong hash and the *assumed* version's sum. But a check also leaves alone a piece that has the *new* version's sum, so a checkpoint could be crafted for that one instead.
The reader now remembers the sums of its wrong pieces, and compares them with both ends of the patches. In a new layout it can't, so any wrong piece then costs a whole read.

## What is left out

- A store reads an extent once for each distinct stencil, unless its cache still has the extent. It doesn't batch the stencils of different readers.
- A reader asks the stores itself, so one that has only its node's socket reads whole, after 10 s.
- Arrays that are filled through a module's own loading code, can't be read back. Nor can a cast be undone.
