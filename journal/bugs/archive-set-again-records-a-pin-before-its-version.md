# An archive that was set again got a pin before its version

## Found by

An independent tester of the fixes to the archive (a model).

## How it showed

`prod` moved while the model had a spare bucket. It got its first archive back, and the cluster was lost during the uploads. The next job had no `prod`, though the bucket had the old one.

## Cause

The new series [took over the changes that its archive had missed](pins-changed-beside-another-bucket-are-dropped.md) at once, though only the spare bucket had their versions.

## Fix

The catalog notes such pins, and each becomes the series' own change in the entry that archives its version. An unpin needs no version, and is taken over at once.

## Test

`an_archive_that_is_set_again_gets_a_missed_pin_only_with_its_version` in `crates/proto/tests/proto/archives.rs`.

## Cost

An optional field in the catalog.
