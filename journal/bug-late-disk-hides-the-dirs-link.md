# A late disk that hides the link in `--dir` strands the files

## Found by

A developer by reading, and then an independent tester of the fixes for mounts (both models).

## How it showed

`--dir` was a link to a folder elsewhere, and a disk was mounted over the link. Both stores started again empty, and a pinned version was `NotFound`. The files stayed where the link had led.

## Cause

By reading: `Opened::if_hidden` looks only at the real path, which is still in reach, and not at where `--dir` now leads.

## Fix

Open. None has been tried.

## Test

The expected failure `test_a_store_keeps_its_files_when_a_disk_hides_the_link_to_them`, in `python/tests/faults/test_late_disks.py`.
