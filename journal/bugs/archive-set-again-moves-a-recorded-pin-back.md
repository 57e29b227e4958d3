# A new series moved a recorded pin back

## Found by

An independent tester of the fixes to the archive (a model).

## How it showed

`prod` had moved from version 1, which kept another pin, to version 3. The archive was turned off and on, and the cluster was lost during the uploads. The next job got `prod` on 1.
With no fault, a job that had moved `prod` meanwhile made the next one fail with a conflict.

## Cause

The record has a pin on the last uploaded version that had it. A new series counts only its own uploads, and version 1 went first. So it recorded two moves that nobody had made.

## Fix

The version on which the record has a pin counts as uploaded for that pin. So the record follows the pin's history only forwards.

## Test

`a_new_series_that_uploads_the_pinned_versions_again_moves_no_pin` in `crates/proto/tests/proto/archives.rs`.

## Cost

In a bucket that the model has never used, such a pin is missing until its version is up, where it was on an earlier version for that time.
