# Removing a duplicate rolled the archive back

## Found by

An independent tester of the fixes to the archive and to imports (a model).

## How it showed

A job resumed version 3, restored it again as 4, and removed 3. The next job started from version 2.

## Cause

Both had one origin, and a removal marks the origin.

## Fix

The origin is marked only once the model has no other copy of it. A pin also stays on a removed version that the newest
version's cluster has restored and kept.

## Test

`test_a_second_resume_adds_nothing_and_a_removed_duplicate_takes_nothing` in `python/tests/schedulers/test_resuming.py`.

## Cost

None.
