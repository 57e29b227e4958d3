# The move's recipe, run again, overwrote the live copy

## Found by

An independent tester of the fixes for exports and folders (a model).

## How it showed

A reboot lost the mounts, and the operator repeated the recipe. Every step succeeded, and a saved version was gone.

## Cause

`retire` could be repeated for the same destination, so the recipe went on to copy the stale original.

## Fix

A folder is retired once. The refusal stops the recipe before it copies.

## Test

`only_the_copy_in_the_named_folder_has_moved` in `crates/node/src/folder/tests.rs`.

## Cost

A move that was cut off goes on from its copy, and not from its start.
