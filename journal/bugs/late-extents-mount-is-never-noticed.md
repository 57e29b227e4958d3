# A store never noticed a mount on `extents/`

## Found by

An independent tester of the unreleased 0.4.0 (a model).

## How it showed

`extents/` was a mount of its own, and came after the node's start. Sound versions read as lost until a restart.

## Cause

The node watched only that the folder existed.

## Fix

It watches the folder's device and inode too, and starts again when they change.

## Test

`a_store_lists_its_files_again_when_their_folder_is_replaced`, in `crates/cli/tests/lost_folders.rs`.

## Cost

None.
