# SGLang's API keys left the route for loads open

**Found by** an independent tester of the documented limits (a model).

**How it showed.** A caller on loopback, with neither of SGLang's keys, loaded another model.

**Cause.** The middleware comes before SGLang's check, and admitted loopback.

**Fix.** The routes always need the engine's token. See [the design](../engine-token.md).

**Test.** `test_the_engine_serves_while_staging_waits_for_the_cluster`, in `python/tests/stacks/test_sglang.py`.

**Cost.** A follower under another user or in another container needs the variable, or a shared runtime folder.
