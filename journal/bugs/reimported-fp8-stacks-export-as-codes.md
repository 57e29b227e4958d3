# Imported FP8 stacks were exported as codes

## Found by

An independent tester of the trainers' and engines' fixes (a model).

## How it showed

After `export --as-stored`, `import` and a plain `export`, transformers loaded the stacked experts with an error of 5296, against 0.027.

## Cause

An export dequantises the stacks that [the publisher's note](fp8-fleet-of-stacked-experts-takes-no-version.md) names, and every export dropped that note.

## Fix

`--as-stored` keeps the note, and an import brings it back as one of the small files. It goes when a later export replaces the folder's config.

An export to one `.safetensors` file is refused without `--as-stored`, and the error names a folder, which has a right answer. No one file suits both kinds of loader, since its config comes from elsewhere:

| The file's stacks | Outcome |
|---|---|
| FP8, beside their scales | transformers takes the codes for values where it dequantises. |
| bf16 | They contradict the version's config, so an engine looks for scales that aren't there. |
| bf16, with scales of 1 | An engine rounds them to FP8 unscaled, where weights below 1/64 lose bits. |

**Still open:** a checkpoint that was quantised elsewhere has no note. Its export is the same bytes as its original, and transformers misreads both alike.
The stacks could be told from their shapes, but dequantising them would break the promise that a round trip keeps every tensor, for the engines that read such a checkpoint rightly. So the fix belongs in transformers.

## Test

`test_it_opens_one_of_stacks_that_were_imported_as_stored` and the two after it, in `python/tests/torch_sync/test_quantised_families.py`. `test_transformers_opens_those_too` is expected to fail.

## Cost

One more small file in such a folder. An export of such a version to one file needs `--as-stored`.
