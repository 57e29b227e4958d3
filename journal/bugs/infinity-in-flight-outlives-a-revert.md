# An infinity in flight outlived a revert

## Found by

A model, as a tester, with a slow link and no fault.

## How it showed

A version had an overflow, and an operator reverted while the trainer's next publish was uploading. That publish committed the infinity after the revert, and then excused it in every later version.

## Cause

Infinities were judged inside `publish`, before the upload and the wait for the other ranks. [The last fix](rolled-back-infinity-counts-as-old.md) knew that. It judged by filling the snapshot and comparing the caller's arrays again,
and those have moved on by the commit. So the leader could only have refused, which would end every trainer that has a mask.

## Fix

Judging needs no arrays: the snapshot has the new bytes until the commit. They are now screened against the newest version's, which are read beside them. That replaces the second fill.
A rank's closing names the version that judged. Just before it proposes the commit, the leader sends the rank back if another is newest, or if a revert or a removal is on its way through the log. The rank judges again, so a mask goes on and an overflow fails with `diverged`.

| Option | Why not |
|---|---|
| Judge again when [a late receipt is asked for again](../late-requests.md) | A rank that has heard from the leader since the revert isn't asked, nor one that closed before it. |
| Check when the commit is applied | It needs a feature level, and protects nobody before that. |

## Test

`test_a_publish_that_a_rollback_overtakes_is_judged_again`, and `infinities_are_judged_again_if_a_rollback_comes_before_their_commit` for the leader.

## Cost

A closing with infinities has one more field, which a leader of release 0.7 drops. After a rollback such a rank reads those extents and closes again. A publish without an infinity does nothing new.
