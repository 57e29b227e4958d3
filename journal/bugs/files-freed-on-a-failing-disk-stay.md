# Files that couldn't be deleted were forgotten

## Found by

An independent tester of the unreleased 0.4.0 (a model).

## How it showed

A disk refused writes for a while. What the store freed meanwhile stayed on it for good, and no longer counted against
`--disk`.

## Cause

A failed deletion was only logged. That mattered once a store could [outlast such a
spell](dead-disk-passes-check-and-confirms-revert.md).

## Fix

The file counts until it is gone, and is tried again when the disk works, and every minute.

## Test

`a_file_that_could_not_be_deleted_counts_until_it_is`, in `crates/store/src/file_tests.rs`.

## Cost

A file that can never be deleted is logged once a minute.
