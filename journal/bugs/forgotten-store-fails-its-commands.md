# `remove-node` failed for a host that had ended as a stager

**Found by** an independent tester of the fixes to the catalog (a model).

**How it showed.** A store ran without `--store`, was drained and stopped. `remove-node` said that there is no such store, so the guide's loop never ended. It did the same for a dead host that had
both a store's id and a stager's. A `drain` that was waiting when the store went said that it had been removed meanwhile.

**Cause.** The leader now [forgets such a store](former-store-fails-check-for-ever.md) by itself, and both commands took that for a failure.

**Fix.** A listed node that is down, and of which the catalog has nothing, counts as removed. A node with no store and no extents counts as drained.

**Test.** `test_a_store_that_was_drained_as_a_stager_is_removed_like_any_other`, in `python/tests/faults/test_drains.py`.

**Cost.** None.
