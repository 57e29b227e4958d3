# vLLM on a Unix socket refused its own user

**Found by** an independent tester of the engines' fixes (a model).

**How it showed.** With `--uds`, the guide's call to load an adapter gave 403 to the engine's own user. Release 0.5 had no guard there.

**Cause.** [The new guard](../engine-token.md) looked for the caller only among TCP sockets.

**Fix.** A Unix socket counts if it is this user's, and nobody else may write to it. The refusal also names the header for the token.

**Test.** `test_a_unix_socket_that_only_this_user_can_reach_stands_for_its_token`, in `python/tests/test_engine_access.py`.

**Cost.** None.

**Later.** [No socket stands for the token](own-users-proxy-passes-the-guard.md) any more, and this rule and its test are deleted.
