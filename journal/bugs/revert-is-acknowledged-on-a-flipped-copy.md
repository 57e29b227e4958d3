# A revert is acknowledged on a flipped copy in memory

## Found by

An independent tester of the core's fixes (a model).

## How it showed

With memory durability, a bit flipped in one store's copy. `revert`, `pin` and `status --check` succeeded, even a minute later. The other store crashed, and the version was lost.

## Cause

Reading back and the scrub skipped copies that have no file. Only a read found their damage, and it then dropped the whole copy, so two flips in different chunks lost the extent.

## Fix

A copy with no file is checked in memory wherever a file would be read back: for a revert, for saving, and by the scrub. `--trust-disk` doesn't excuse it from a revert's check. A damaged whole copy keeps its bytes in quarantine, and repair takes the right chunks from each holder.

`pin` and `status --check` read no copies, on disk or in memory. For them, damage counts as a copy until the scrub finds it. Two copies in memory that are damaged in the same chunk or the same delta aren't pieced together.

## Test

`test_a_revert_mends_flipped_copies_that_have_no_file` in `python/tests/faults/test_flipped_bits.py`, and `crates/store/src/chain_tests/flips.rs`.

## Cost

With memory durability, a revert and the saving of a sparse version make one more pass over the chain, and the scrub reads memory at its usual pace. A damaged copy takes memory beyond the budget until it is replaced.
