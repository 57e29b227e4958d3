# One engine counted once for each of its followers

**Found by** an independent tester (a model), on real servers.

**How it showed.** With two followers of one model and pin, `trace` said "2 of 2 replicas" of one server.

**Cause.** The engine told followers apart only by their aims, so both drove it, and each had a line in the timeline.

**Fix.** A follower says when it started. Of two with one aim the later counts, and the other waits with no line. Letting the first keep the engine would make a killed follower's successor wait for 30 s.

**Cost.** A follower of this release needs an engine whose reshard is as new.

**Test.** `test_an_engine_with_two_followers_is_one_replica` in `python/tests/test_timeline.py`.
