# An allowance covered an adapter on any base

**Found by** a reviewer of the documents (a model).

**How it showed.** An operator allowed an adapter on the FP8 form of its base. The same word then let it serve on every model that the engine loaded later.

**Cause.** The word named only the adapter's base.

**Fix.** It names both, as `base=ADAPTERS:ENGINES`, each by a hash of its digests. `any` in the second place is the old meaning, which the operator now has to ask for. Tying the old word to the weights that an engine starts with was rejected, since a replica that restarts may start from a later version.

**Cost.** An allowed adapter's load reads the base once, as any other does. Weights that can't be read have no digests, so all of those share the name `unknown`.

**Test.** `test_an_allowance_covers_an_adapter_on_one_base`, in `python/tests/stacks/test_fleet_adapters.py`.
