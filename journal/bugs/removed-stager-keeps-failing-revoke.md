# A removed stager keeps failing `revoke`

**Fixed.** `revoke` named a stopped stager, and said to bring it back or remove it. `remove-node` then printed "Removed", but `status` went on listing the node, and `revoke` failed for two more minutes. A voter without a store did the same.

The catalog knows only stores, so it answered `NotFound`, and the leader forgot a node's last heartbeat only after a success. It now also forgets a removed node that is silent and is no store.

The test is `test_revoke_succeeds_once_the_dead_nodes_that_it_names_are_removed` in `python/tests/faults/test_revocations.py`.
