# A forged header passed for the engine's own host

**Found by** an independent tester of fleets (a model).

**How it showed.** With `FORWARDED_ALLOW_IPS=*`, another host got 200 from `/reshard/status` by sending `X-Forwarded-For: 127.0.0.1`.

**Cause.** The guard trusted an address that uvicorn had taken from that header.

**Fix.** These routes look at no address. See [the design](../engine-token.md).

**Test.** `test_a_caller_on_the_engines_own_host_needs_the_token`, in `python/tests/test_engine_access.py`.

**Cost.** None.
