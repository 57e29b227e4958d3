# A force kept a pin that waited for its upload out of the archive

## Found by

An independent tester of the operator's tools (a model).

## How it showed

`prod` was moved to an older version while the bucket was away. A survivor that lacked nothing was forced, and uploaded that version. `archive wait` succeeded, but the next job got the old `prod`.

## Cause

A pin enters the record once its version is in the bucket. [An earlier fix](force-with-an-unsaved-pin-erases-archived-pins.md) had stopped all changes to the record after a force, those too.

## Fix

An upload records the pins that waited for it, under the survivor's next numbers. `in-doubt` pins are left out.
The lost voters had to count the same pins, or their later moves. So if they went further, their records stay the last.

| Other ways, none of them built | Why not |
|---|---|
| Such an upload, or an `archive wait`, sets all pins anew | A survivor that lags would [erase the pins of later versions](force-erases-archived-pins.md) again. |
| The survivor rewrites its last record under the same number | A job that had read that record would seem to have undone the pin. |

## Test

`a_pin_that_waited_for_its_upload_at_a_force_is_recorded_as_without_one` in `crates/proto/tests/proto/archives.rs`.

## Cost

The lost voters may have recorded other changes, which the survivor missed, while that version still waited. The survivor's record may then replace theirs before the cluster has gone on.

## Closed in 0.7

[A force now stops the archives](../a-force-stops-the-archives.md), so no record of the survivor replaces the lost voters' before an operator says so. The test is `after_a_force_the_next_job_gets_just_the_clusters_newest_version_and_pins` in `crates/leader/tests/forced_archives.rs`. The one above now covers the replay of old logs.
