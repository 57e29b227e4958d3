# A late PUT of a manifest brings old pins back

## Found by

The developer of the archive's fixes (a model).

## How it showed

`test_a_job_that_only_changes_pins_hands_them_on` lacked a pin in 8 of 30 runs on a busy machine. The manifest had the pin when `job finish` returned, and two seconds later had one that was made 13 s earlier.

## Cause

A manifest is written again under its key when pins change, with no condition. The first store to get the order had stalled on the bucket, another had overtaken it, and its write came last.
Our first guesses, a `finish` that didn't wait and a late feature level, were wrong.

## Fix

A store notes the manifest's tag before it writes anything, and replaces only that. On a conflict the leader orders it again. An order that stalls before that first look could still come late.

[A record of pins](../archived-pins.md) has since closed that gap.

## Test

`test_a_late_manifest_brings_no_old_pins_back` in `python/tests/schedulers/test_resuming.py`.

## Cost

One or two more requests for each manifest.
