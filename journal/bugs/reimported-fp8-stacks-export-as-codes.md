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

A checkpoint that was quantised elsewhere has no note, and transformers misreads its export as it does the original. To dequantise it would mean guessing its blocks and which axis they lie on.
So a plain export refuses any FP8 tensor of three axes that has scales in its module and isn't in the note. With `--as-stored` it gives the original's bytes.

## Test

`test_it_opens_one_of_stacks_that_were_imported_as_stored` and the three after it, in `python/tests/torch_sync/test_quantised_families.py`.

## Cost

One more small file in such a folder. An export of such a version to one file, or of stacks from elsewhere, needs `--as-stored`.
