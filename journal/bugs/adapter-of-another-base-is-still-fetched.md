# An adapter of another base was still fetched

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

A trainer merged one LoRA and made a new one on the same layers. A strict worker with the original base fetched it, and its logits were off by 3.6. A worker that loaded another base between two fetches was off by 4.5.

## Cause

[The samples](new-publisher-forgets-that-the-base-changed.md) left out the adapted weights, which with `all-linear` are all the blocks' matrices. A worker compared again only if the trainer's file had changed.

## Fix

Each fetch samples the worker's base, and compares again if that has changed.

The adapted weights are sampled too. Merging and unmerging, as for generating, rounds them, so no bound on one element or one tensor will do: in a simulation in bf16, 1,000 rounds moved single elements by 12% of their tensor's largest sample.
So in 16 bits the weights of one name, such as `q_proj`, are judged over all layers. They differ if most of their points, and more than three, are off by over 1/128 of their tensor's largest sample.

| The adapter's size against the weights' | Points off once it is merged (mean) | After 1,000 merges and unmerges (worst of 100) | After 10,000 |
|---|---|---|---|
| 1% | 20% | 2% | 8% |
| 2% | 49% | 5% | 15% |
| 3% | 64% | 7% | 17% |
| 10% | 89% | 19% | 44% |
| 30% | 96% | 39% | 78% |

These are from normally distributed weights in 24 layers, and an adapter that changes slowly.

If both sides have a weight in 32 bits, merging hardly wears it. It is then judged by itself, and differs if most of its points are off by more than a rounding to bf16. [A merged LoRA is subtracted](fold-is-missed.md).

**Left open at first:** in 16 bits, a worker misses an earlier adapter of under about 2%, or in at most half of the layers. [No tighter threshold tells that from wear](fold-is-missed.md). The adapted weights aren't sampled under a merged adapter that is sharded, on a tied weight, or of another kind.

## How it ended

[Exact digests](../base-digests.md) replaced the samples. One flipped bit is refused.

## Test

`test_bases_are_compared_however_they_are_sharded`, in `python/tests/torch_sync/test_base_models.py`.

## Cost

Each strict fetch of an adapter reads about 1,000 elements of each tensor of the base. A base that merging has worn as far as in the table's last cell is refused, and needs loading anew or `strict=False`.
