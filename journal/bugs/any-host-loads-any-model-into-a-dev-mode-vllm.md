# Any host could load any model into a vLLM in development mode

**Found by** an independent tester of the documented limits (a model).

**How it showed.** Another host loaded a private model and a private adapter by name, though the engine had a token.

**Cause.** The token guarded only the three routes of followers.

**Fix.** Every server with this back end guards vLLM's routes that name a model, `/collective_rpc`, and adapters from the store. See [the design](../engine-token.md).

**Test.** `test_no_route_names_a_model_for_a_caller_without_the_token`, in `python/tests/stacks/test_fleet_access.py`.

**Cost.** A trainer on another host needs `$RESHARD_ENGINE_TOKEN`.
