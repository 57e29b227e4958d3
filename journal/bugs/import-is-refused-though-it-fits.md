# An import was refused though it fitted

## Found by

An independent tester of the fixes to the operator's tools (a model).

## How it showed

A trainer was stuck in mid-publish, on stores with room for one version more than they retained. An import exited with 8
and "make room first", although there was nothing to remove, and it fitted as soon as the trainer was fenced by hand.

## Cause

[The check of the room](import-fences-and-then-fails.md) counted the open publish, which the import's own fence
frees.

## Fix

A lack of room refuses no import while the model has a publish open. If that stays open for 10 s, the import fences it. The status doesn't say how much that publish has taken.

## Test

`test_an_import_may_take_the_room_of_the_open_publish_that_it_ends`, in `python/tests/faults/test_imports.py`.

## Cost

An import that meets a stuck publish and only just doesn't fit fences the trainer before it fails.
