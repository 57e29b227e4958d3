# Pins that changed while a model had another archive were dropped

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A model was given a spare bucket, two pins changed, and it got its first archive back. `push` and `wait` succeeded. The next job got the pins from before the detour.

## Cause

A new series took over only the changes that no bucket had. The others kept the name of the series in the spare bucket, and a resume takes such a change only from a series that speaks for the whole version.

## Fix

The catalog remembers how many changes each URL has got. A series in a known archive takes over the model's own changes since.

Taking over all changes at each new URL would have been shorter, and wasn't built. A pin that nobody touched would come back as a new change, and conflict with a job that had moved it.

## Test

`an_archive_that_is_set_again_gets_the_changes_of_pins_that_it_has_missed` in `crates/proto/tests/proto/archives.rs`.

## Cost

An optional field in the catalog, for at most 64 URLs of each model.
