# Any local user could drive a replica

**Found by** an independent tester of the documented limits (a model).

**How it showed.** The user `nobody` made a replica unready, and loaded a version that was never released, despite `--api-key`.

**Cause.** Without a token, the guard admitted the whole host.

**Fix.** There is always a token. By default it is in a file that only the engine's user can read. See [the design](../engine-token.md).

**Test.** `test_a_caller_on_the_engines_own_host_needs_the_token`, in `python/tests/test_engine_access.py`.

**Cost.** A follower under another user or in another container needs the variable, or a shared runtime folder.
