# The first job after the upgrade lacked older pins

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A job of release 0.5 archived two pinned versions and a third. The next job, of 0.6, restored only the third.

## Cause

A manifest of 0.5 lists only its own version's pins, and only the newest was read.

## Fix

For such a manifest, the earlier ones of its series count too, and the latest has each pin.

Release 0.5 archived no unpin, and no pin that came after a version's upload, so no rule can get those right.

## Test

`the_first_job_after_release_0_5_gets_the_pins_of_older_versions` in `crates/cli/tests/scenarios/archives.rs`.

## Cost

That job reads each manifest of the series, and also restores the versions that were unpinned later. `RESHARD_JOB_NEWEST_ONLY=1` leaves them out.
