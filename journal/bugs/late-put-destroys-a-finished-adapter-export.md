# A late PUT spoiled a finished export of an adapter

## Found by

An independent tester of the operator's tools (a model).

## How it showed

An adapter was exported again with the same config and another README. One PUT was cut off and repeated, and its first copy
arrived after exit code 0. `adapter_config.json` was then the mark of an unfinished export.

## Cause

The mark was written under `If-Match`. The export's last write put the same config back, so the ETag matched again. Most other
small files had no condition at all.

## Fix

Each small file goes up as a multipart upload, which a server completes only once. See [exports to a bucket](../exports-to-a-bucket.md#late-requests).

## Test

`late_writes_harm_no_adapter_that_has_kept_its_config` in `crates/cli/tests/remote/bucket.rs`.

## Cost

A small file takes four or five requests instead of one, and its ETag is no longer its MD5.
