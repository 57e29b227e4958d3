# An export aborts its own upload of 171 bytes

## Found by

An independent tester of the clients' and exports' fixes (a model).

## How it showed

Exporting a `model.safetensors` of exactly that size failed with `NoSuchUpload`.

## Cause

An export [voids a killed one's marks](late-mark-overwrites-a-later-exports-weights.md), which it knows by their size. I had taken weights of that size for too unlikely.

## Fix

It never aborts an upload that it has begun itself.

## Test

`weights_as_large_as_a_mark_are_exported` in `crates/cli/tests/remote/bucket.rs`.

## Cost

None.
