# Two damaged copies didn't mend each other

## Found by

An independent tester of the core (a model), with a fuzzer.

## How it showed

Each block was right in one copy, and the version was lost. In one case a delta was cut short on one store, and had a run of zeroed blocks on the other.
In the other a base had lost both its headers on one store, and each copy had blocks that its parity couldn't mend.

## Cause

Without checksums of the blocks, up to 10 places are tried both ways, and a place ends at 32 equal bytes. Deltas have many zeros, so one zeroed run made far more places.
And only files with a name were asked for their scraps.

## Fix

If the places don't give the checksum, zeros are taken for the damage. A store with no named file offers its nameless ones,
[one after another](mending-picks-the-wrong-nameless-file.md).

## Test

`runs_of_zeros_are_mended_in_bytes_that_are_often_zero_themselves` in `crates/proto/src/salvage.rs`, and two more cases in
`two_copies_that_are_damaged_in_different_places_mend_each_other`.

## Cost

None for sound files.
