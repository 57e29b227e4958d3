# A version is archived on a flipped bit

**Found by** an independent tester of the documented limits (a model). It is the rest of [a bug that was fixed in part](version-is-archived-on-a-missing-object.md).

**Symptom.** A bit of a base flips in the bucket. Later versions count as archived and can't be restored, until a push or a new base.

**Cause.** An upload in its turn checks that each link of its chain is there, and not its bytes. Only `push` and `job finish` read those, and only for their own version.

**Open.** Reading every byte for every upload would read up to twice the model for a change of 1%, so it wasn't tried. Suggested rule: a version counts as archived only once its chains have been read back, and versions that wait together share one reading. Comparing the bucket's stored checksums is cheaper, but misses damage that the bucket hasn't noticed.

**Test.** `test_a_version_that_is_archived_after_a_bit_has_flipped_can_be_restored` in `python/tests/schedulers/test_resuming.py` is expected to fail.
