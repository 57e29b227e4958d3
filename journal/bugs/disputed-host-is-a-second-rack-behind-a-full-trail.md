# A host that names two racks counts as a second rack behind a full trail

## Open

**Found by** a developer (a model), while [giving each host one place](../one-place-for-a-host.md#two-names-for-one-host).

**How it showed.** A host had a store in rack `a`, and got a second that named `b`. Another host was in `b`, and the only store of `c` was down. Of 40 sparse versions the first 32 stayed unsaved, as they should. The last eight were acknowledged on those two hosts. If the first host really is in `b`, the loss of that rack loses them. `status --check` fails meanwhile, and names the two stores.

**Cause.** Only the leader knows that a host is disputed. With 32 versions unsaved, the catalog decides in the log whether the next commit is acknowledged, and goes by the host's earlier place.

**Proposed fix.** Record the dispute in the catalog. Old logs must replay to the same catalog, so that takes a feature level.

**Test.** `test_a_host_whose_stores_name_two_racks_is_no_second_rack_behind_a_full_trail` in `python/tests/faults/test_open_bugs.py` is expected to fail. It passes if both stores name `b`.
