# A changed base is missed if loading adds or drops the base model's prefix

## Found by

An independent tester of the last fixes to the connectors (a model).

## How it showed

A checkpoint with `h.0.…` was loaded as a causal LM, or a causal LM's with `AutoModel`. A LoRA was folded in before the next one's `Publisher` was made. The export named the old base, loaded, and was off by 2.1 and 4.9.

## Cause

A sample is looked up under its module's name and [the one that saving would give it](renamed-familys-changed-base-is-missed.md). `base_model_prefix` is no conversion, so neither matches, and nothing is compared.

## Fix

**Left open at first,** and not tried for lack of time. The samples could carry the prefix, and be looked up with and without it. That needs a sweep of the families first, since a wrong match makes a sound adapter's export unloadable.
Meanwhile, save the changed base and load it from there before you add the next adapter.

## How it ended

[Exact digests](../base-digests.md) replaced the samples. A tensor that the files lack now counts as changed, and names are matched with and without the prefix.

## Test

`test_a_checkpoint_is_compared_however_loading_renames_it`, in `python/tests/torch_sync/test_base_models.py`.

## Cost

None.
