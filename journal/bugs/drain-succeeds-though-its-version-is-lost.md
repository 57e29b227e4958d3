# `drain` succeeded though a version that it waited for was lost

## Found by

A tester of the core (a model).

## How it showed

Both holders of an unsaved version lost its file while a third store was drained. `drain` waited for the version, and then exited with 0.

## Cause

It asked only which versions were still unsaved, and a lost one isn't. `status --check` had the second question to itself.

## Fix

Both commands take one verdict from `once_saved`. `drain` also names the versions that were unsaved when it began, and exits with 9 if one is lost.

## Test

`a_drain_fails_if_a_version_is_lost_while_it_waits` in `testing/system/tests/scenarios/saving.rs`.

## Cost

None.
