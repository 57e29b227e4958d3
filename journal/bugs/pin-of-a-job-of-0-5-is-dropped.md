# A pin that a job of 0.5 had set was dropped in silence

## Found by

An independent tester of the fixes to the archive (a model).

## How it showed

A job of 0.5 resumed a version of 0.6, pinned it and ended. `archive ls` showed the pin, but the next job started without it.
If the job of 0.5 trained on, the next one lacked the older pins of 0.6.

## Cause

A part fix of [the fork](restore-before-the-upgrades-finish-forks-the-archive.md) took a series without a descent for a copy if it had a rival's version bit for bit.
That chose the version, but the pins came from only one of the two series.

## Fix

That rule is undone. A series of 0.5 doesn't say which pins it was given, so a pin that it lacks may have been removed or never seen.

## Test

`the_pin_of_a_job_without_a_descent_is_not_dropped_in_silence` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

After a job of 0.5 on an archive of 0.6, the next job needs `--id`, even if that job only read.
