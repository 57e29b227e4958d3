# An engine answered from random weights before its first version

**Found by** a reviewer (a model), by reading.

**How it showed.** An engine with `--load-format dummy` and a separate follower answered any request until its first load.

**Cause.** Only `--load-format reshard` refused early requests, and only those by POST.

**Fix.** A followed engine that has started as a dummy treats each request as if it needed a version, until it has had one. The answer's own labels decide, so routes that compute nothing stay open. `--load-format reshard` now also refuses PUT and WebSockets.
A replica that is unready with a real version still answers, and names that version. To refuse there too would let a dead follower stop a whole service.

**Cost.** None.

**Test.** The server's fixture in `python/tests/stacks/test_fleet_follow.py`, and the first test of `python/tests/stacks/test_sglang.py`.
