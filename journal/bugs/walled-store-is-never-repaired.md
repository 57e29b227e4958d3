# A store that took no connections was never repaired away

**Found by** a developer (a model), by reading, and then shown on a running cluster.

**How it showed.** A firewall dropped all packets to one store's port. `status` said that its extents had one copy within reach, for as long as that lasted, and no repair began.

**Cause.** A store counted as alive by its heartbeats, which travel on connections that it opens itself.

**Fix.** The leader calls each reporting store every 5 s. After six misses in a row it refuses that store's heartbeats, with the reason, until a call succeeds. The store then counts as down.
It refuses none while half of the stores miss, since its own link may be at fault and repair would have little to go on.

**Test.** `python/tests/faults/test_walled_stores.py`, and the unit tests in `crates/node/src/catalog/callbacks.rs`.

**Cost.** One small exchange with each store every 5 s. Repair begins after 35 to 50 s, and each new leader counts afresh.
