# Repair wrote to the disk that failed every read

## Found by

An independent tester of the unreleased 0.4.0 (a model).

## How it showed

A disk took writes and failed reads. Whole extents were written to it again and again, the check passed in between, and
the next loss took a pinned version. With a chain, repair tried the same disk for ever while three stores were empty.

## Cause

A running holder always got its own copy back, and a file that the process had just written counted as checked. Where
the store did read it back, its failure was taken for the sources'.

## Fix

Such a disk [fails its probe](dead-disk-passes-check-and-confirms-revert.md). For one that spoils only some files, a
store that has found any damage reads back what repair writes, before the damaged file goes. A failure is then its own,
and repair [turns to another store](repair-circles-among-full-stores.md).

## What else was tried or weighed

Reading back on every store would slow each hand-over, which a commit waits for, and a writer's own copies aren't read
back either.

## Test

`a_store_that_has_found_damage_reads_back_what_repair_writes`, in `crates/store/src/file_tests.rs`.

## Cost

On a store that has found damage since its start, repair and hand-overs read what they write.
