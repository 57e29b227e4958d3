# A pin that a job from an id moves back is dropped

## Found by

An independent tester of the archive's fixes (a model).

## How it showed

`prod` went from 2 to 3. A job from 2's id ran `pin policy 2 prod --move`, and finished. The next job had `prod` on 3.

## Cause

That job began with `prod` on 2, and the catalog records no change if a pin stays where it is.

## Fix

To set an inherited pin where it is makes it the job's own change. `job resume` sets only the pins that aren't in place, so its repeat changes nothing.

We had first thought that the log would need a second kind of `pin` to tell a resume from a user. It doesn't: a resume's pins are new to the model.

## Test

`a_pin_that_a_job_sets_where_it_found_it_is_handed_on` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

One record for each such pin. If another job moves that pin at the same time, the two now disagree, and the next job needs `--id`.
