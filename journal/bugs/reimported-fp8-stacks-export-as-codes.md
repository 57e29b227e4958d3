# Imported FP8 stacks were exported as codes

## Found by

An independent tester of the trainers' and engines' fixes (a model).

## How it showed

After `export --as-stored`, `import` and a plain `export`, transformers loaded the stacked experts with an error of 5296, against 0.027.

## Cause

An export dequantises the stacks that [the publisher's note](fp8-fleet-of-stacked-experts-takes-no-version.md) names, and every export dropped that note.

## Fix

`--as-stored` keeps the note, and an import brings it back as one of the small files. It goes when a later export replaces the folder's config.

**Still open:** stacks stay in FP8, beside their scales, in an export to one `.safetensors` file, and in that of a checkpoint which was imported without the note. transformers drops those scales where it dequantises.
One file has no config that could list the stacks as plain, so bf16 would contradict the version's config, which an engine pairs it with. A refusal would stop that engine's right use. A checkpoint from elsewhere is exported as it came, and loads as its original does.

## Test

`test_it_opens_one_of_stacks_that_were_imported_as_stored`, in `python/tests/torch_sync/test_quantised_families.py`. The next test is expected to fail.

## Cost

One more small file in such a folder.
