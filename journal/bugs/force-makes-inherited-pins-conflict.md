# A force made every later job fail with a conflict of pins

## Found by

An independent tester of the fixes to the archive (a model).

## How it showed

A job had moved a pin of a lasting cluster's model. That cluster was forced and changed nothing. Each later job failed with `Conflict`.

## Cause

The force [set all pins anew](force-erases-archived-pins.md), so two series had each changed that one.

## Fix

A force alone changes no pin.

## Test

`a_force_leaves_the_record_of_pins_alone_until_a_new_version_is_archived` in `crates/proto/tests/proto/archives.rs`.
`a_forced_cluster_that_sets_one_pin_changes_no_other` is the expected failure of what remains.

## Cost

The `Conflict` remains if the forced cluster then changes any pin, until it archives a new version. `--id` gets past it.
The survivor can't tell which of its pins the lost voters had moved, so it must set them all.
Letting untouched pins keep their numbers was weighed, and not built. A job that had read a lost move or unpin would then seem to have undone the pin, which would vanish in silence.

## Closed in 0.7

[A force now stops the archives](../a-force-stops-the-archives.md), and the next series always begins with a version from after the force. No earlier job's changes count for that version, so they can't conflict.
`after_a_force_the_next_job_gets_just_the_clusters_newest_version_and_pins` in `crates/leader/tests/forced_archives.rs` has replaced the expected failure.
