# A pin that a job from an id moves back is dropped

## Found by

An independent tester of the archive's fixes (a model).

## How it showed

`prod` went from 2 to 3. A job from 2's id ran `pin policy 2 prod --move`, and finished. The next job had `prod` on 3.

## Cause

That job began with `prod` on 2, and the catalog records no change if a pin stays where it is.

## Fix

It is open. An `unpin` before the `pin` makes it a change.

We weighed counting every `pin` as a change, and didn't build it. `job resume` sets the inherited pins with the same command, and may repeat it.
A job that only reads would then undo others' changes. The log would first have to tell the two apart.

## Test

`a_pin_that_a_job_sets_where_it_found_it_is_handed_on` in `crates/cli/tests/scenarios/resuming.rs`, which is expected to fail.

## Cost

None.
