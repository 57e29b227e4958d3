# A dead disk counted as a holder

## Found by

An independent tester of the unreleased 0.4.0 (a model). Another found the same with a disk that had turned read-only.

## How it showed

The device under a store's ext4 died. The store had been refused its writes, yet `status --check` passed, nothing was
repaired, and a `revert` was acknowledged with one real copy.

## Cause

A store judged its disk only by how long calls took, and a disk that refuses at once isn't slow. Its look at the files
is a `stat`, which the kernel answers from its cache.

## Fix

Any error or damage has the store write a small file and read it back. While that fails, the store takes nothing,
confirms nothing and counts as down, and the check names the error. It stays a source for repair, since a read-only disk
has every byte. Its scrub rests meanwhile, and every file is read back once the disk works again.

An idle store reads one header past the page cache every 5 s.

## What else was tried or weighed

Calling the disk failed at its first error would take a store down for one bad sector. Exiting, as a voter does, would
give up the bytes that can still be read. A test write every few seconds would also find an idle disk that has turned
read-only, but that one's copies are sound, and the first write finds it.

## Test

`a_disk_that_refuses_writes_fails_unless_it_is_full_and_counts_again_once_it_works` and
`an_idle_store_finds_that_its_disk_fails_every_read`, in `crates/store/src/file_tests.rs`, and
`a_copy_on_a_disk_that_fails_is_made_again_and_is_a_source_for_that`, in `crates/proto/tests/proto/repairs.rs`.

## Cost

One small read every 5 s, and one more field in the status. The copies on a read-only disk are made again elsewhere
after 20 s.
