# Tiny files took twice `--disk`

## Found by

An independent tester of the limits (a model).

## How it showed

Extents of 64 bytes took 16 MiB of a disk with `--disk 8MiB`, and `status` showed 8.

## Cause

The budget counted a file's length, where a file system gives whole blocks.

## Fix

A file counts as whole blocks of 4 KiB.

## Test

`small_files_count_as_the_whole_blocks_that_they_take`, in `crates/store/src/file_tests.rs`.

## Cost

None. A file system with larger blocks still gives more than is counted.
