# Writes passed the disk's reserve together

## Found by

An independent tester who followed up other testers' leads (a model).

## How it showed

A disk stalled for 2 s during a publish that didn't fit. It then reached 0 bytes free, and the voter on it exited.

## Cause

Each write asked for the free space by itself, and none that queued behind the stall had taken any yet.

## Fix

A store counts the new files that it is writing. A file that fits only if the file system has counted some of those
already waits until they are done, and then asks again.

## What else was tried or weighed

Refusing such a file at once is simpler, but counts half-written files twice, and would refuse a publish that fits by up
to 64 extents.

Another program can still fill the disk. The node then [runs on without its voter](full-disk-stops-voter-and-store.md).

## Test

`writes_that_queue_behind_a_stall_fill_the_disk_only_up_to_its_reserve`, in `crates/store/src/file_tests.rs`.

## Cost

One short lock for each new file. On a disk that is nearly full, fewer files are written at a time.
