# A late PUT of a manifest brings old pins back

## Found by

The developer of the archive's fixes (a model).

## How it showed

`test_a_job_that_only_changes_pins_hands_them_on` once lacked a pin on a busy machine. Its cause there is unproven, but a proxy
that passed one failed PUT on 6 s late gave the same result.

## Cause

A manifest is written again under its key when pins change, with no condition.

## Fix

None yet, and none was tried, for lack of time. No two writings of a manifest are equal, so `If-Match` should stop the late one.

## Test

`test_a_late_manifest_brings_no_old_pins_back` in `python/tests/schedulers/test_resuming.py` is expected to fail.

## Cost

None.
