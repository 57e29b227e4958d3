# An infinity that was rolled back counts as old

## Found by

Reading the check for diverged steps against its promise.

## How it showed

Version 2 had an infinity, from a writer that allowed it. A `Publisher` started on version 2, and an operator reverted to version 1 or removed version 2. The next publish brought the infinity back to the readers.
On a device it did the same with a NaN, since a device screens only what has changed.

## Cause

An infinity passed if the writer's snapshot had it. The snapshot has the writer's last publish, which is the newest version only until somebody else changes the model. No writer is told of that.

## Fix

An extent that has a weight which isn't finite is always held back, and the rank asks the catalog for the newest version. The extent goes on if its old bytes have that version's digest. Otherwise it is filled from that version and compared again.
So a revert, a removal, a restore and a lost version need no rule of their own. A device remembers which extents have such a weight, since their changes don't show it.

| Option | Why not |
|---|---|
| The leader tells writers of a revert, in its answer to their sign of life | A publish that follows the revert at once could come first. |
| Every publish asks for the newest version | Each rank would wait for the catalog in each publish, although few extents have an infinity. |
| The leader refuses a commit whose infinities were judged by another version | The arrays have moved on by then, so a revert would end every trainer that has a mask. |

## Test

`test_what_was_rolled_back_is_not_old`, of whose 16 cases 10 failed, and `test_a_mask_passes_after_a_revert`.

## Cost

A rank that has an infinity makes one call to the catalog in each publish, and waits for it before `publish` returns. Other ranks make none. A device screens each extent that it is filled with, once.
A publish that is on its way when a revert commits had been judged by the version before the revert, [until a later fix](infinity-in-flight-outlives-a-revert.md).
