# A backup's trial moved the running voters' logs away

## Found by

An independent tester of the operator's tools (a model).

## How it showed

`catalog/` was a link, which `cp -a` kept. `restore --join` on the copies exited with 0, and the real catalog stopped
for good.

## Cause

Nothing locked `catalog/`, and a log that was in use passed for one to set aside.

## Fix

A node locks each part that it uses, and an offline command locks all three before it reads any. The original may only
be stopped, so `restore` also refuses a copy whose link leads to an original part.

## Test

`no_command_on_a_copy_changes_the_original_through_a_link` in `crates/node/src/folder/tests.rs`.

## Cost

A restored folder that really owns such a link needs `format --restored` before `restore`.
