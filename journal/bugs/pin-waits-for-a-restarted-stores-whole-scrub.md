# A pin waits for a restarted store's whole scrub

## Found by

An independent tester of the core (a model).

## How it showed

A store with 320 MiB of other models restarted. Moving the pin of a 64 KiB model then took 33 s, against 0.3 s before. The wait grew with all that the store had.

## Cause

A store vouches for no file that it hasn't read since its start. It refused a pin's or a revert's read-back for that reason, although that would have read those very files. The leader asked again until the scrub had come to them.

## Fix

For a pin or a revert, the store first reads the version's unchecked files, as it does for saving.

## Test

`a_restarted_store_reads_a_version_back_for_a_pin_ahead_of_its_scrub` in `crates/store/src/chain_tests.rs`.

## Cost

None beyond the read-back's own reads.
