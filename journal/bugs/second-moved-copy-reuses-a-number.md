# Two copies of a retired folder both passed for the original

## Found by

An independent tester of the documented limits (a model).

## How it showed

All nodes were retired and copied twice. The first copies saved version 2. The second got `format --moved` too, and gave
that number to other bytes.

## Cause

The mark of `retire` was copied with the folder, and said nothing of where the copy would be.

## Fix

`retire` records its destination's file handle, which no copy keeps, and `format --moved` takes only a folder with a
part there.

| Option | Verdict |
|---|---|
| `--moved` uses up a token in the original | The original is often hidden by the new disk, or on another host. |
| A host and a path | The usual move keeps both. |
| A random file in the destination | It is copied with the copy. |
| **The destination's handle** | Chosen. It needs a second command only between hosts. |

## Test

`only_the_copy_in_the_named_folder_has_moved` in `crates/node/src/folder/tests.rs`.

## Cost

`retire` needs `--to`, and labels gain a field. A file system with neither handles nor times of birth still tells no
copy from another.
