# A blink of full disks lost an intact version

## Found by

An independent tester of the core (a model).

## How it showed

Both holders' file systems were full, and their reads gave `EIO` for 15 s. `commit.wait()` raised `Lost`, and the version's unharmed files were deleted.

## Cause

A failed repair [proves a loss only if the disks worked meanwhile](version-is-lost-once-its-disks-are-well-again.md). The probe that shows this begins with a write. That got `ENOSPC`, which counted as a pass.

## Fix

A disk with no room for the probe must give back the header of one of its files, of which eight are tried.

## Test

`a_full_disk_is_judged_by_the_files_that_it_has` in `crates/store/src/file/probe.rs`.

## Cost

A full disk whose every file is unreadable counts as failing.
