# The recipe for a lost node never ended if the host had just had a new disk

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A store got a new disk, and its host died before repair had emptied its old id. `until reshard remove-node HOST` then went on for ever with "could be any of".

**Cause.** The old id is forgotten only while its successor runs, and the command refused a name with two ids.

**Fix.** If the ids all had one address and none runs, `remove-node` removes each. Each is still refused while it holds extents. Ids at different addresses, or beside one that runs,
may be different nodes, so those still need the id.

**Test.** `test_a_host_that_dies_soon_after_a_new_disk_is_removed_by_its_name`, in `python/tests/faults/test_drains.py`.

**Cost.** None. The JSON has a second field, `other_ids`.
