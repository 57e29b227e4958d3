# Stores that couldn't read their deltas deleted their bases

## Found by

An independent tester who followed up other testers' leads (a model).

## How it showed

Both stores started without the permission to read their newer files. They deleted the bases below those, and four
versions were lost for good, though no byte had ever been damaged.

## Cause

There were two mistakes. `EACCES` was taken for damage, so the deltas became files without a name. And the bases below a
delta that a store lacks were kept only until repair gave up, which it did within seconds, since no store could read the
deltas.

The second is the general one. "Repair has given up" says what could be read at one moment. An error may pass, and an
operator may put files back.

## Fix

A missing permission stops the start, with the file's name and the system's error. The files that a lacking delta may
rest on stay for as long as its version does. That also holds for a store that has come back under a new id at its old
address.

## What else was tried or weighed

The rule about giving up had been [added](../freeing-on-proof.md) because the simulation complained of files that were
never deleted. The complaint was the mistake. Its rule now lets a store keep what lies below a lost delta that it should
hold, and nothing else.

Keeping the bases only while some file gives an error would have missed deltas that were moved away and later put back.
Under a running store a missing permission still counts as damage: the file stays, and the copy is made again.

## Test

`a_missing_permission_stops_the_start`, in `crates/store/src/file_tests.rs`, and
`a_store_is_told_of_a_delta_that_it_lacks_under_a_new_id_too_and_for_as_long_as_the_version_lives`, in
`crates/proto/tests/proto/repairs.rs`.

## Cost

A lost version keeps the old files below it until it is removed. One file whose mode is wrong keeps the whole node from
starting.
