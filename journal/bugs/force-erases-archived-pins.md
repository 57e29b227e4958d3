# A force erased the pins of archived versions that it had lost

## Found by

An independent tester of the fixes to the archive (a model).

## How it showed

The archive had version 8, with `prod` on 7 and `best` on 6. A survivor with only 1 to 3 was forced. The next job resumed 8, with `prod` on 1 and no `best`.

## Cause

[An earlier fix](force-rewinds-the-archives-record-of-pins.md) had a force record its pins at once, above all others. That record also spoke for the versions that the survivor lacked.

## Fix

A force only notes that it has happened. The pins are set anew when the cluster changes one, or archives a version that it has committed since.
Uploads that were waiting at the force don't count.

We weighed raising the count at the force and setting nothing anew. Any waiting upload could then bring the same record, and a pin whose lost move
a job had read would vanish. A new series at each force would upload the model again, and fork the archive.

## Test

`a_force_leaves_the_record_of_pins_alone_until_a_new_version_is_archived` in `crates/proto/tests/proto/archives.rs`.

## Cost

An optional field in the catalog. Once the forced cluster goes on, its pins replace the lost ones for the next job. The earlier records stay in the bucket.
