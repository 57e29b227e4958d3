# An export gave a running loader shards of two versions

## Found by

The documents admitted it, and an independent tester (a model) showed it with transformers itself.

## How it showed

`from_pretrained(disable_mmap=True)` reads each shard before it opens the next. Beside an export to the same folder it
returned, with no error, a model whose embedding was of version 1 and whose layers were of version 2. It took two loads.

## Cause

Every version's shards had the same names. The swap left the folder without weights for 0.2 s, in the hope that a
running loader would fail then. Reading a shard of 400 MB takes longer.

## Fix

Shards that replace an index's get a random tag in their names, chosen under the folder's lock. A loader that has the
old index finds its own files or none. The pause stays only for a change of the small files.

| Option | Verdict |
|---|---|
| A longer pause | No length is enough for a loader that is stopped or on a slow disk. |
| A tag on every export | Programs that expect `model-00001-of-00002.safetensors` in a new folder would break and gain nothing, since no loader has an earlier index of that folder. |
| A tag made from the version's number | Two models or two clusters can export one number to one folder. |
| Place the new shards beside the old, and switch with one rename | The folder would load throughout, but loaders that list it and ignore the index, as torch's does, would see two versions for a moment, and for good after a kill. |
| **A random tag whenever the folder has an index** | Chosen. The tag stands before the numbers, so `save_pretrained` still knows the files for old shards. |

One gap has no fix: `config.json` has a fixed name, so a slow loader can pair the old config with the new weights. The
manual says so.

## Test

`a_loader_of_any_speed_finds_only_its_own_version_under_the_names_in_its_index`, in `crates/cli/tests/export_faults.rs`.
It replaces the test that the pause lasts 0.2 s, and holds for any pause.

## Cost

A program that exports twice to one folder and spells out the shards' names must read them from the index.
