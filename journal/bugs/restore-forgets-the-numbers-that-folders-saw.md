# A restore forgot the numbers that its folders had seen

## Found by

A developer (a model), from reading.

## How it showed

A writer chose version 5000000000000 after the backup. The restore kept the `seen` files, as the guide does, and went on from 1032271628763.

## Cause

The founder took only the era from its own file, and not how far the numbers had reached. `restore --join` erased the other folders' files.

## Fix

The founder uses both. A folder that joins keeps that one figure, and tells it when the founder asks. The guide now starts the founder last.

## Test

`test_a_restore_passes_the_numbers_that_a_folder_has_seen_since_the_backup`.

## Cost

None.
