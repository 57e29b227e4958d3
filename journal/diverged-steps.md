# A diverged step doesn't reach the fleet

## The problem

One NaN in a version was published, followed and served without a word. The replica stayed ready and gave no usable answer, and four steps later retention had deleted the last sound version.

## The rule

A `Publisher` refuses a version that has a NaN, or in which a finite weight has become infinite. Infinities can't simply be refused, since masks have them. The check is of the stored bytes, so it sees what readers would get, after a cast too.
Raw writers and checkpoints store any bits: a checkpoint of a diverged run is what one debugs with.

A refusal is an error from the comparison. The replicas' checksums come last and no rank closes without them, so nothing commits. The group's end carries the message and the code `diverged` to every rank.

## Where to look

| Option | Cost | Result |
|---|---|---|
| `isfinite` in torch before each publish | One more read of the model, 0.1 CPU-s/GB or a third of the block, and a call for each tensor | Not built |
| Only the listed changes, and all of an extent that has no delta | About two instructions for each change | Not built on the host. It needs to know which extents rest on bytes that were screened, through fills, origins and skipped publishes. Dense sections and whole copies would need a pass anyway. |
| A pass over each tile while it is in the first-level cache | 0.398 to 0.412 CPU-s/GB at 2%, and 0.264 to 0.283 at 0.02% | 4 to 7%, over the budget of 3%. FP8 still goes this way. |
| **Two vector instructions in [the writer's loop](fused-writer.md)** | 0.250 against 0.249 without them at 2%, and no more at 0.02% or in a whole copy. That is 1% at most. | Kept. It has no state: all bytes are looked at in every publish. |

The times are from a busy machine. The loop keeps the largest upper 16 bits of any lane, without the sign. A tile in which that reaches f16's infinity is looked at again by its real dtypes, which almost never happens to floats.
Raw writers run the same two instructions, since a second copy of the loop isn't worth 1%.

One-byte floats can't use that filter, because every block of FP8 has its largest number, 448, just below its NaN. Their own pass costs 3% with nothing changed, 0.204 against 0.198, and less of a real step.

A device sends only its changes to the host, so those are screened, and all of an extent that it sends without having compared it. Every byte of its snapshot has thus been screened or comes from a committed version.
That version may have a raw writer's NaN, so [a publisher's first step is searched whole](bugs/first-version-passes-an-overflow.md).

## The second try

After a refusal the trainer makes a new `Publisher`, whose snapshot is empty. A NaN is found again, but an infinity needs its old value. The fill usually brings that. It doesn't if deltas are off, or if it was stopped because the model is dense.

| Option | Result |
|---|---|
| Pass infinities that have no old value | The second try of a dense step would go through. |
| Refuse them | A restart would refuse a mask. |
| Remember the refused tensors in the process | A restarted process would forget them. |
| **Hold such an extent back, fill it from the newest version, and compare it again** | Kept. It reuses the fill, and only extents with an infinity pay for it. |

A snapshot's own infinities are old only while it has the newest version's bytes, so a rank that has one [asks the catalog in each publish](bugs/rolled-back-infinity-counts-as-old.md).

That second fill has since given way to [screening the snapshot's bytes against the version's](bugs/infinity-in-flight-outlives-a-revert.md), which can be repeated before the commit.

If there is no version, the infinity passes unless its tensor is trained. If no store gives the extent in half of the publish's timeout, [the publish fails](bugs/unjudged-infinity-passes.md). A fill from another layout [needs care](bugs/new-layout-misjudges-infinities.md) where the old version lacks a tensor.

## Quantising

FP8 turns a NaN or an infinity into NaNs, but a format of integers would turn them into numbers. The quantiser has each block's largest magnitude anyway, so it takes the largest of those for each tile, and asks each device once.
It refuses every infinity, since no scale can hold one.
