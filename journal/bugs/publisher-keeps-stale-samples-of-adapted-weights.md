# A publisher kept stale samples of its adapted weights

## Found by

An independent tester of the clients' and exports' fixes (a model).

## How it showed

A trainer kept one `Publisher`, and folded its LoRA into the base, as ReLoRA does. A worker with the old base fetched, with logits off by 3.5. One with the new base was refused, which is new with [the comparison of adapted weights](adapter-of-another-base-is-still-fetched.md).

## Cause

The samples were taken once for each `Publisher`, and a publish didn't look at the adapted weights.

## Fix

Each publish samples the adapted weights again. A writer's files keep their sizes, so the file is padded to the most that its tensors' samples could take.

While the adapter is merged, the base can't be seen, so the version keeps the last samples. Leaving them out would have ended the check for every trainer that publishes merged.
So a trainer that folds, and merges its next adapter before any publish, still describes its earlier base. Subtracting the adapter at the points would need each kind's own arithmetic, and other ranks' shards.

Making all of the model's files again was the other option. The adapter's config could then change its size, and stop the trainer.

## Test

`test_a_publisher_describes_the_base_into_which_its_adapter_was_folded` and the two after it, in `python/tests/torch_sync/test_base_models.py`.

## Cost

An adapter's publish reads eight elements of each adapted weight: 67 ms for 224 of them on a loaded CPU, beside 82 ms for its other checks. The file is about a quarter larger.
Whenever the samples change, as merging and unmerging makes them, the publish binds its tensors anew and each worker compares again. A trainer whose base has worn far enough that way is refused by a worker with a fresh one.
