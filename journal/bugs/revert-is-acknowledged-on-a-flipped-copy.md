# A revert is acknowledged on a flipped copy in memory

## Found by

An independent tester of the core's fixes (a model).

## How it showed

With memory durability, a bit flipped in one store's copy. `revert`, `pin` and `status --check` succeeded, even a minute later. The other store crashed, and the version was lost.

## Cause

Reading back and the scrub skipped copies that have no file. Only a read found their damage, and it then dropped the whole copy, so two flips in different chunks lost the extent.

## Fix

A copy with no file is checked in memory wherever a file would be read back: for a revert, for saving, and by the scrub. `--trust-disk` doesn't excuse it from a revert's check. A damaged whole copy keeps its bytes in quarantine, and repair takes the right chunks from each holder.

`pin` has the stores make a revert's check, and returns once repair has mended what that found. It differs from a revert in three ways:

- The pin is logged first. Checking first would let retention delete the version after a `Timeout`. For moves, that [turned out wrong](failed-pin-move-deletes-the-sound-version.md).
- At first it didn't wait for a store that was down or had disk trouble, so that a cluster of two stores could still pin. That [was wrong too](pin-ignores-damage-that-a-slow-disk-reports.md).
- A new version isn't read again for 1 s for each 50 MB of it, and 30 s at most. Otherwise a pin that follows each step would have the whole model read once more in each. Such a pin, like a publish's `pin=`, is as safe as `commit.wait()`. The first rule counted fractions of a second too, and so missed damage to small models in some runs of the tests.

[`status --check` still reads no copies](check-passes-on-unread-damage.md). Two copies in memory that are damaged in the same chunk or the same delta aren't pieced together.

## Test

`test_a_revert_mends_flipped_copies_that_have_no_file` in `python/tests/faults/test_flipped_bits.py`, and `crates/store/src/chain_tests/flips.rs`. The tests of pins are beside the first, and in `test_lost_versions.py`.

## Cost

With memory durability, a revert and the saving of a sparse version make one more pass over the chain, and the scrub reads memory at its usual pace. A damaged copy takes memory beyond the budget until it is replaced.

A pin of an older version takes as long as reading that version from the stores' disks.
