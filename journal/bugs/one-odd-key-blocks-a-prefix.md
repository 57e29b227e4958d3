# One key with `//` made a prefix unusable

## Found by

An independent tester of the outside systems that reshard relies on (a model).

## How it showed

Beside `ckpt//events.log`, an import tried 12 times and called the bucket unavailable.

## Cause

`object_store` refuses a whole page of a listing if it can't parse one key.

## Fix

Such entries are taken out of the page before the library reads it. reshard can't name them anyway.

## Test

`keys_that_reshard_never_names_are_left_out` in `crates/objects/src/pages.rs`.

## Cost

Each page is parsed once more.
