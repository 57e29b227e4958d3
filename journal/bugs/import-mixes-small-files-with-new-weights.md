# An import committed one version's small files with another's weights

## Found by

An independent tester of the operator's tools (a model).

## How it showed

An import of a folder stalled for 0.2 s while an export replaced that folder. It committed the new weights with the old chat
template, and exited with 0.

## Cause

The small files were read first and the weights opened after them. Only the config was compared again, and two versions of
one model have the same config.

## Fix

The order is now weights, small files, and then a check that the weights still have their names. An export removes the
weights before it changes a small file, so weights that are still in place vouch for all that was read in between. The check now
also applies to a folder with one file of weights.

Reading every small file twice was the other option. It would refuse a trainer's folder whose log grows, and would miss a
file that only the new version has.

Another program that saves into the folder follows no such order. If it has written the weights and not yet the tokenizer, no
reader can tell.

## Test

`a_folder_that_an_export_replaces_while_its_small_files_are_read_is_refused`, in `crates/cli/tests/import_faults.rs`. It stops
the import at its read of a small file.

## Cost

An import of a folder also exits with 4 if an export replaces its one file of weights at that moment and changes nothing else.
