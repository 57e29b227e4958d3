# A removal acknowledged versions that never left their rack

## Found by

An independent tester of the fixes to saving and retention (a model).

## How it showed

With one of two racks down, retention deleted version 2, and an operator removed all later ones. The wait for version 2 then succeeded, though only version 1 existed.

## Cause

The fix that has versions wait for a second rack kept no record of those that retention deleted meanwhile. One waited only while a later one did, and the end of that wait counted as an acknowledgement.

A revert that retention deleted had a like flaw: the catalog no longer knew it, which its caller took to mean that it had been saved.

## Fix

The catalog lists the versions that were deleted while they waited. A later version's acknowledgement takes them off the list. They are lost once no later one waits for a rack, whether versions or the whole model were removed.

Having them wait on was rejected: the wait would outlast the rack's return if nothing more was published.

## Test

`deleted_versions_are_lost_with_the_last_that_they_waited_for` and `a_revert_that_retention_deletes_still_waits_for_the_rack` in `crates/proto/tests/proto/catalog/racks.rs`.

## Cost

A new field of the catalog, set only from feature level 2 on, with at most 257 versions a model. After such a removal, a writer is told of older ones that they are too old to tell.
