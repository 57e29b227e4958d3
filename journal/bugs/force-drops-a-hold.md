# A force dropped the hold on a commit that it gave a new number

## Found by

A fixer (a model), looking for more of the kind of [the dropped pin](force-drops-a-pin.md).

## How it showed

A model retained one version. A client held version 1 by its number, version 2 committed, and the client pinned version 1. A voter caught up on
all that and lost its unsynced `log.progress`. After a force it had only the second version: the pinned one was gone.

## Cause

The hold named the old number, and was refused. So retention deleted the version before the pin's entry came.

## Fix

A hold follows its version to the new number, as a pin does.

That alone caused a wrong answer. A deposed leader logs a version 2 and a hold on it, the others commit another version 2, and the deposed one is forced.
The hold is then on other contents than its client knows as 2. A hold on `latest` could already end up so. On a cluster, `hold(model, 2)` gave
a version above the leap, and `Held.get` asked the stores for the other publish's extents.

So a client checks what it is given. A hold by number must give that number, and a manifest that is fetched again must be of the publish that was held.
Otherwise the call ends in `NotFound`. Before, only a `Reader` made the second check.

## Test

`test_a_hold_follows_a_version_to_which_a_force_gives_a_new_number` and `test_a_hold_that_a_force_keeps_gives_no_other_contents_for_its_number`, in
`python/tests/faults/test_forced_entries.py`.

## Cost

Two comparisons in the client.
