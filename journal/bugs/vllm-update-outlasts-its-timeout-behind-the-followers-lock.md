# An update outlasted its timeout

**Found by** a reviewer (a model), and a tester then showed it on a real engine.

**How it showed.** With an overwritten weight and both stores paused, an update with a timeout of 3 s waited for all 45 s.

**Cause.** The staging thread pulled the pieces to mend while it held the lock that each of the engine's calls needs, also to give up.

**Fix.** Nobody holds that lock over the network. The thread marks its work, and a fetch whose time is up cancels it. A version that the thread finishes just as it is cancelled is forgotten, since its write would fail in the pause.

**Cost.** None.

**Test.** `test_a_fetch_keeps_its_timeout_while_the_thread_mends_from_a_cluster_that_is_away` in `python/tests/test_sequence.py`.
