# A late DELETE removed the next export's weights

## Found by

An independent tester of the operator's tools (a model).

## How it showed

One DELETE was cut off and repeated, and its first copy arrived after the next export. All exports exited with 0, and the
prefix had no weights.

## Cause

One export deleted `model.safetensors` with no condition, and the next took that name again. Small files had the same flaw.

## Fix

A deletion names its object's ETag. A small file first gets bytes that never come back. Once a deletion of `model.safetensors`
has been repeated, the prefix never gets that name again. See [exports to a bucket](../exports-to-a-bucket.md#late-requests).

## Test

`late_writes_harm_no_later_export_though_it_brings_the_old_bytes_back` in `crates/cli/tests/remote/bucket.rs`.

## Cost

A deletion takes one more request, and a small file's five more. Such a prefix keeps one hidden object, and its single file has a shard's name.
