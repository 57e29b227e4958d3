# A hung engine stayed ready

**Found by** an independent tester of fleets (a model).

**How it showed.** With the engine's core stopped, `/health` gave 200 at eight versions behind, and 35 s after the follower's death.

**Cause.** A follower's note was kept only once the ranks had answered, and their silence had no bound.

**Fix.** The HTTP process keeps a note at once. Ranks that leave a question unanswered for 30 s make the replica unready. See [the design](../ready-on-evidence.md).

**Test.** `test_a_replica_is_unready_while_its_ranks_hang`, in `python/tests/test_replica_readiness.py`.

**Cost.** A step or a load of over 30 s makes a replica unready until it ends.
