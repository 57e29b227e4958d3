# After a force, a model that the survivor didn't know started from 1 again

## Found by

The documents admitted it.

## How it showed

A voter was cut off while a new model got versions 1 and 2, and the other two hosts were lost. After the force the model's numbers were
1 and 2 again, and a worker that waited with `after=2` slept through both.

## Cause

New models leapt only on a sign of loss, from a caller's stamp or a store's extents. Here every such sign was lost with the voters.

## Fix

Every force makes every model leap, known or not, as it did at first. All the code that watched for signs is gone. A catalog that
release 0.3 forced, and that is still watching, commits the sign when this release first leads it. So its old entries replay as they
did.

## What was tried

[Numbers after a forced majority](../forced-majority.md) tells how the weaker rule was mended three times. It could never be whole, since
the only evidence may be on the hosts that were lost.

## Test

`a_new_model_leaps_whether_or_not_anything_shows_that_the_force_lost_it`, among the scenarios. It replaces a test that expected 1 when
nothing was lost.

## Cost

After a force, a brand-new model starts at 1000000000001 too, and refuses a lower `version=`.
