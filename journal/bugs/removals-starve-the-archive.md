# Removals kept all versions out of the archive

## Found by

An independent tester of the fixes to the archive (a model).

## How it showed

A trainer removed old versions as it went, on a prefix with 5,000 objects. No version or pin went up any more, and `status` showed no error.

## Cause

[An earlier fix](deleted-marks-fork-the-archive.md) listed the model's whole archive for each removal, to mark each series that might have a copy. Removals go before all else.

## Fix

The listing is gone. One mark goes in a folder that belongs to no series.

We weighed letting removals take turns with versions, but `job finish` would still have to work them all off. Listing only the series' folders
takes one request, but then each earlier job's series needs a mark.

## Test

`a_removal_takes_no_listing` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

A removal takes two small uploads, or three for a copy. One of those objects stays when its series is deleted.
