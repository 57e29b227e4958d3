# A worker waits for ever for a version whose stores are gone

**Found by** a tester of fleets (a model).

**How it showed.** Two of five stores were unplugged. Two workers then called `fetch(after=4)` and resolved version 5. They kept version 4 with no error, while the others took the later versions.

**Cause.** A read resolved once, and waited for repair however long that took.

**Fix.** It [moves on](../moving-on.md).

**Tests.** `python/tests/faults/test_moving_on.py`, and `a_read_leaves_a_version_whose_stores_are_gone`.
