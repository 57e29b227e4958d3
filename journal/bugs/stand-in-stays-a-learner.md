# A voter's stand-in stayed a learner for ever

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A voter started on an empty mount point, and went back to its real disk after the leader had listed the new id and before it had promoted it. The check never passed again.

## Cause

Only a promotion removed other members at an address, and the returning voter needed none.

## Fix

The leader removes a learner whose address a voter has too, once that voter answers there. It looks by itself, since the stand-in's last request can arrive after the voter's.

## Test

`a_voter_that_returns_before_its_stand_in_is_promoted_leaves_no_learner`, in the voter simulation.

## Cost

While a voter is being replaced, the leader asks its address a few times a second.
