# A late DELETE removed a later export of the same weights

## Found by

The developer of [the earlier fix](late-delete-destroys-the-next-export.md) (a model), by reading.

## How it showed

An export was killed while its DELETE of `model.safetensors` was on its way. The next export brought the same weights back,
exited with 0, and then lost them. Shards went the same way if the prefix was emptied between the two exports.

## Cause

The deletion named an ETag, which is a hash of the bytes. The note that retires a name came after the deletion, and went
with the prefix's other objects.

## Fix

The rule for small files now holds for weights too: an export overwrites a file with bytes that never come back, and deletes
just those. Only shards with random names are deleted directly. The deletion of a killed export's lock is conditional now too.

Writing the note first would have mended the kill, but not the emptied prefix.

## Test

`a_killed_exports_late_deletion_harms_no_export_of_the_same_weights` and
`late_writes_harm_no_export_of_the_same_weights_to_an_emptied_prefix` in `crates/cli/tests/remote/bucket.rs`.

## Cost

About five more requests for each such file. When shards replace a `model.safetensors`, the prefix doesn't load between that
write and the deletion, even if the small files stay.
