# An infinity passes if the newest version can't be read

## Found by

Reading the guide's list of the check's limits against the promise.

## How it showed

A new `Publisher` committed a weight that had become infinite, if both stores of that extent were away, or if the fill for deltas had used up half of the timeout. A publish that was skipped kept such a weight in its snapshot, and the next took it for a mask.

## Cause

An infinity whose old value was unknown passed, so that a model with a mask could go on once its newest version was lost. That gave up the promise in a fault, to spare a rarer case an error.

## Fix

What can't be judged isn't published. The fill that judges has half of the timeout to itself. An extent that it doesn't bring stays unknown to the snapshot, and the publish raises `Unavailable`.

## Test

`test_an_infinity_that_no_store_can_judge_is_refused`.

## Cost

A model with a mask can't be published by a new `Publisher` while both copies of the mask's extent are away, unless it has `allow_nonfinite=True`. [A later fix](masked-model-cannot-publish-after-a-lost-version.md) names the tensor, and lets most masks pass once that version is lost.
