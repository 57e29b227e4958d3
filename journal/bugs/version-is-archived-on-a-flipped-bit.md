# A version is archived on a flipped bit

## Found by

An independent tester of the documented limits (a model). It is the rest of [a bug that was fixed in part](version-is-archived-on-a-missing-object.md).

## How it showed

A bit of a base flips in the bucket. Later versions count as archived and can't be restored, until a push or a new base.

## Cause

An upload in its turn checks that each link of its chain is there, and not its bytes. Only `push` and `job finish` read those, and only for their own version.

## Fix

A version rests only on bytes that were read back or sent after it became due. An extent whose chain is damaged goes up whole. Versions that wait together share one reading, so an archive that falls behind reads less often. Comparing the bucket's stored checksums would be cheaper, but misses damage that the bucket hasn't noticed.

## Test

`test_a_version_that_is_archived_after_a_bit_has_flipped_can_be_restored` in `python/tests/schedulers/test_resuming.py`, and `a_chain_is_read_back_once_for_the_versions_that_wait_together` in `crates/proto/tests/proto/archives.rs`.

## Cost

An archived version downloads up to twice the model, however small its change. An extent's reading begins only between syncs, but doesn't pause for one. Its effect on syncs hasn't been measured.
