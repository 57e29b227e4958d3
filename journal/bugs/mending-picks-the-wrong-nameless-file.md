# Mending picked the wrong nameless file

## Found by

The developer who let nameless files give scraps (a model), by reading that change.

## How it showed

Several files of one store had lost both headers, and had damage in every chunk. Every byte was right in one of the two copies, but the versions stayed unreadable.

## Cause

A store offered only its likeliest nameless file. Files of one length with no right chunk are equally likely, so it offered the same one for all extents.
A file that was also cut short was never offered.

## Fix

`ReadScraps` and `ReadChunkScraps` say how many files to skip. Repair asks for one file after another, likeliest first, and joins each with every store's first answer until
the checksum fits. Sending all files in one answer would have needed memory for them all.

## Test

`the_right_one_is_found_among_nameless_files_that_look_alike`, in `crates/cli/tests/scenarios/damage.rs`.

## Cost

None for sound files. A chunk or delta that is really lost is given up only after that part of each nameless file has been read and sent, for up to 4,096 files of a store.
