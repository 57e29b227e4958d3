# After a force from before `upgrade --finish`, new pins lost against old ones

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A voter came back from a backup of before `upgrade --finish`, and was forced. The operator finished again, trained on and set pins. `archive wait` succeeded, but the next job got the lost voters' pins.

## Cause

A force [is noted in the record of pins](force-rewinds-the-archives-record-of-pins.md), and a model has none until its first change at feature level 2. The survivor's record then began at 0, in the same series as the lost one.

## Fix

If a cluster has ever been forced, a record that begins in an older series begins with that force noted. So it goes above the lost changes once a pin is changed, or a version from after the force is archived.

**Still open:** a pin that is changed between the force and the second `upgrade --finish` doesn't count as going on, so the lost voters' record stands until the next change or new version.
Entries of level 1 must replay as in 0.5, so they can't note the change. Setting all pins anew at the finish would [erase those of later versions](force-erases-archived-pins.md) where the cluster hasn't gone on.

## Test

`a_record_that_begins_after_a_force_goes_above_the_lost_ones_once_the_cluster_goes_on` in `crates/proto/tests/proto/archives.rs`. The test after it is the expected failure.

## Cost

None.

## Closed in 0.7

[A force now stops the archives](../a-force-stops-the-archives.md), and [raises the level](../the-full-stop.md) in the same step. The upgrade stops an archive whose earlier force still stands.
`the_raise_stops_an_archive_that_an_earlier_release_has_forced_unless_it_has_gone_on` has replaced the tests above.
