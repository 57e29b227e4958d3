# A wrapper that was gone refused a dict of parameters

**Found by** a tester (a model), before any release had it.

**How it showed.** A `Subscriber` refused a plain module's parameters for the load hooks of a wrapper that the program had dropped. Whether it did depended on when the collector had last run.

**Cause.** [The search for such modules](dict-target-runs-no-load-hooks.md) also finds garbage in cycles.

**Fix.** Before it refuses, it collects and looks again.

**Cost.** One collection, only if the first look finds a module.

**Test.** `test_a_wrapper_that_is_gone_refuses_no_dict` in `python/tests/torch_sync/test_open_edges.py`.
