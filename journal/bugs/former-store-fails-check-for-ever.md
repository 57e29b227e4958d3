# A node that once had a store left one that was down for ever

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A store was drained and started again without `--store`. `status` listed it as a stager, so it was stopped like one. After the next change of leader it was back
as a store that is down, and `status --check` failed for good. A voter that had given up its store did the same once it got a new disk.

**Cause.** The catalog kept the empty store. Only a leader that had heard the node knew better, and an empty store was forgotten only if another *store* had taken its address.

**Fix.** The leader also forgets an empty store whose own node runs without it: at once after a drain, and otherwise when it counts as lost, after 20 s.

**Test.** `test_a_drained_store_that_goes_on_as_a_stager_can_be_stopped_for_good`, in `python/tests/faults/test_drains.py`.

**Cost.** The drain is forgotten with the store, so the node takes extents again if it gets `--store` back. One that stops before it is forgotten still needs `remove-node`, like any store.
