# Some folds leave the old base's name in an adapter's export

## Found by

An independent tester of the last fixes to the connectors (a model).

## How it showed

After [a fold](folded-adapters-export-is-another-model.md), `AutoPeftModel` loaded the export onto the old base with no warning, in three cases:

| Case | Its logits were off by | State |
|---|---|---|
| The `Publisher` was made while the adapter was merged. | 0.6 to 0.7 | Fixed |
| The version was published with the adapter merged. | 0.6 to 0.7 | Fixed for a plain LoRA that isn't sharded |
| The fold changed the weights by 0.5%. | 0.07 | Fixed for weights in 32 bits |

## Cause

A merged adapter hides the adapted weights. In the first case the `Publisher` kept its first samples for good, though they had none of those weights. In the third, the change is within what merging and unmerging may round.

## Fix

The first samples of each tensor are those that the `Publisher` first gets. It subtracts a merged LoRA from them: one row of B times one column of A for each point.
The allowance for merging and unmerging now depends on the bits in which that is done. In 32 bits a tensor differs if most of its points are off by more than a rounding to bf16.

**Left open at first:** a merged adapter that is sharded, on a tied weight, or of another kind. Rank 0 samples alone, so it can't gather A. And a small fold in 16 bits.

For that one we hoped that merging and unmerging moves an element by a few units in the last place at most, and few elements at all. It doesn't: once the adapter changes between rounds, the errors add up.
We simulated PEFT's arithmetic on 20,000 normal weights in bf16, with an adapter that moves by 3% of its size in each round. These shares of the points were off:

| Change | At all | By 1/512 of the largest sample | By 1/256 | By 1/128, which is the rule |
|---|---|---|---|---|
| A fold of 0.5% | 68% | 48% | 23% | 2% |
| A fold of 1% | 82% | 72% | 52% | 19% |
| 1,000 rounds with an adapter of 1% | 51% | 27% | 13% | 0% |
| 1,000 rounds with one of 30% | 72% | 61% | 46% | 27% |
| 10,000 rounds with one of 10% | 71% | 62% | 47% | 29% |

At each threshold some wear looks like more than the fold of 0.5%, and a tighter one would refuse trainers that only merge for generating.
Correlating the change with the last adapter wasn't built. A worker has never seen that adapter, and nor has a `Publisher` that publishes once for each fold.

## How it ended

[Exact digests](../base-digests.md) replaced the samples. Wear is no longer forgiven, and a merged adapter is refused unless the caller vouches for the base.

## Test

`test_a_trainer_that_merges_for_generating_needs_to_be_trusted`, in `python/tests/torch_sync/test_base_models.py`.

## Cost

A publish with a merged adapter samples as one without does, and also reads eight rows and columns of each layer's LoRA.
