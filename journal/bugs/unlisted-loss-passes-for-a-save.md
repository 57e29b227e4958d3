# A loss that a commit's answer had no room for passed for a save

## Found by

Reading. No run has shown it.

## How it would show

Each commit's answer carries a *trail*: the group's unsaved versions, and its last 17 losses. A rank took any earlier version that the trail didn't list for saved, and `commit.wait()` then acknowledged it.
That is right only while no loss drops out before the rank hears of it. The catalog remembers 256 losses of a model, so a rank that was paused through that many would have been told that a lost version was saved.

## Cause

The trail's completeness rested on a bound kept elsewhere, that 16 versions are unsaved at most, and on nobody asking late.

## Fix

A trail says from which publish on it is complete. For an earlier version the rank asks the leader, which answers or says that it is too old to tell.

## Test

`a_loss_that_the_trail_has_no_room_for_does_not_pass_for_a_save`, in `crates/proto/tests/proto/catalog/saving.rs`.
