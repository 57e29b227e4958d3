# A publisher keeps stale samples of its adapted weights

## Found by

An independent tester of the clients' and exports' fixes (a model).

## How it showed

A trainer kept one `Publisher`, and folded its LoRA into the base, as ReLoRA does. A worker with the old base fetched, with logits off by 3.5. One with the new base was refused, which is new with [the comparison of adapted weights](adapter-of-another-base-is-still-fetched.md).

## Cause

The samples are taken once for each `Publisher`, and a publish doesn't watch the adapted weights.

## Fix

Open, and nothing was built. A new `Publisher` after each fold takes new samples. `ModelFiles.follow` should take them again when those weights have changed, for which their file needs a fixed size.

The comparison stays, since the wrong answers that it ends are worse than this refusal.

## Test

`test_a_publisher_describes_the_base_into_which_its_adapter_was_folded` in `python/tests/torch_sync/test_base_models.py` is expected to fail.

## Cost

None.
