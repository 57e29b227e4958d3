# SGLang stayed paused after an HTTP process died in a load

**Found by** an independent tester of the clients (a model).

**How it showed.** With two HTTP processes, the one that ran a load was killed. All requests then hung, while the replica was listed as current.

**Cause.** Only that process knew that the pause was a load's. The retry took it for a user's, and left it.

**Fix.** The schedulers keep a load's pause apart, and any load ends it. A rank reports a version only once that pause has ended, and none if it lasts for 30 s, so the follower always loads again.

**Test.** `test_a_load_counts_only_once_its_pause_has_ended`, in `python/tests/stacks/test_sglang.py`.

**Cost.** None.
