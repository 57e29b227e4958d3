# Files that a failed listing hid stayed lost

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A passing `EIO` met both holders as they listed `extents/` at their start. Their versions read as lost until a restart.

## Cause

A store goes on with what it could list, since one bad block of the folder shouldn't cost it the rest. Nothing listed the folder again.

## Fix

It lists the folder every 5 s until that succeeds. Meanwhile it remembers which files it knows, so that it takes charge of none twice.

## Test

`files_that_an_error_hid_at_the_start_count_once_the_folder_can_be_listed`, in `crates/store/src/file_tests.rs`.

## Cost

None.
