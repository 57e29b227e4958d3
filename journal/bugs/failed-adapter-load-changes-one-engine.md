# A failed load left a server with two versions of an adapter

**Found by** an independent tester of fleets (a model).

**How it showed.** One of two engines was paused until retention had deleted the version. The call failed, and the other engine answered with the new adapter.

**Cause.** Each engine fetched and swapped by itself.

**Fix.** All engines first fetch and check the version, and keep it in a file. Only then does any swap. Holding the version would have ended only this one trigger. A cache that must be dropped now goes before the swap.

**Test.** `test_no_engine_swaps_an_adapter_that_another_cannot_fetch`, in `python/tests/stacks/test_fleet_access.py`.

**Cost.** Two more calls for each load on a data-parallel server.
