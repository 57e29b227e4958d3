# A model with a mask couldn't publish after a lost version

## Found by

A model, as a tester. The documents admitted it for a new `Publisher`.

## How it showed

Both copies of a base were damaged, and an unsaved version was lost. The next publish, which should send what is missing, raised `Unavailable` if the model had a constant -inf. So did each new `Publisher`, and the error named no tensor.

## Cause

[Only the newest version could excuse an infinity](rolled-back-infinity-counts-as-old.md). That was now an older one on the same base, which nobody can read.

## Fix

If the catalog says that the newest version's extent is beyond repair, the snapshot judges in its place. A new publisher has none, and goes by [the rule for a first version](first-version-passes-an-overflow.md) if its source says which tensors are trained.
Stores that are only away are still waited for, since that version may be a rollback. The error names the tensor.

A new publisher of a dict of detached tensors is still refused then. Its mask and an overflow are the same bytes with the same history, and [passing both](unjudged-infinity-passes.md) was a bug.

| Option | Why not |
|---|---|
| Keep the places of a version's infinities in the catalog | A new format, and a mask's places have no bound. |
| Take a tensor of zeros and -inf for a mask | That is a guess, and wrong for a mask with a bias. |

## Test

`test_a_mask_passes_once_the_newest_version_is_lost`, and `test_an_infinity_that_no_store_can_judge_is_refused` for the name.

## Cost

If the version that a revert made is lost before the trainer's next publish, that publish may bring the reverted infinity back. No reader could get the revert by then.
