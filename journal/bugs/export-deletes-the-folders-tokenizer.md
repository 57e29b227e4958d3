# An export deleted a part of the folder's tokenizer

## Found by

An independent tester of the fixes to import and export (a model). It was in no release.

## How it showed

A model was imported with a SentencePiece tokenizer and exported. A trainer then published weights and a config, and the export of that
version deleted `spm.model` and kept `tokenizer_config.json`.

## Cause

The [removal of an earlier version's small files](export-keeps-other-versions-files.md) knew a tokenizer's files by five words in
their names. Every other file went with the config.

## Fix

The default is turned round. The files that go with the config or the processor have known names, and all others go only if the version
brings a tokenizer. A chat template alone no longer counts as one. More words would have missed the next tokenizer, and the model's own code.

## Test

`a_version_without_a_tokenizer_keeps_every_file_that_the_folders_may_need`, in `crates/cli/tests/export_targets.rs`.

## Cost

A file such as an earlier version's `README.md` stays until a version with a tokenizer comes.
