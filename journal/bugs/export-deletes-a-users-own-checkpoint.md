# An export deleted a checkpoint that its user had saved

## Found by

A model, as a tester of what new users do.

## How it showed

`reshard export MODEL FOLDER`, into a folder that `save_pretrained` had written, deleted its shards and exited with 0. Typing `export` for `import` was enough. Other testers then lost an adapter to an adapter's export, and a config, a tokenizer and a README to a model's.

## Cause

Whatever a folder's index named passed for an earlier export's. Only adapters had a receipt, and only a model's export looked at it.

## Fix

One rule covers models, adapters, single files and small files, on disks and in buckets: a file is removed or given other bytes only if a receipt has its checksum, or with `--overwrite`. It replaces the adapters' receipt. `--replace-config` stays the word for a config.

| Proof | Verdict |
|---|---|
| A list of names | [It was tried for adapters](export-deletes-a-users-own-adapter.md). `save_pretrained` uses the same names. |
| Sizes and times | A copy of an export would be refused, and an edit that keeps both would pass. A bucket gives an object's tag only once it has replaced the old one, so a kill would leave no proof. |
| Checksums alone | Each export would read the old weights twice, and download them from a bucket. |
| Checksums, with a stamp as a short cut | Chosen. The stamp is the inode and its time of change, or the object's tag. A file whose stamp differs is read. |

The receipt is written twice. Before any file changes it has the old and the new checksums, so the next export takes over from a killed one. Afterwards it has the new ones with their stamps.

## Test

`no_export_destroys_a_file_that_the_user_has_saved_or_edited` and `a_copy_of_an_export_is_known_by_its_bytes` in `testing/system/tests/commands/export_again.rs`, and `no_export_destroys_an_object_that_the_user_has_uploaded` in `remote/bucket.rs`.

## Cost

A local export reads its new files back once, while the disk takes them, and syncs two more small files. A single file gets a hidden receipt beside it. The first export over one of an earlier release needs `--overwrite`.
