# An `async_save` to reshard during one to disk lost both

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** Two ranks called `dcp.async_save` with torch's file writer, and then with a `CheckpointWriter`, on one group. Both saves raised, and gloo's connections closed.

**Cause.** Another writer's save in thread mode takes no turn, and a saving thread can't tell which other threads are earlier.

**Fix.** `async_save` notes the group's running saves on the caller's thread, and its own thread waits for those, within its `timeout`. Another writer's later save still waits for none, as with two of torch's own.

**Test.** `test_an_asynchronous_save_waits_for_another_writers` in `python/tests/torch_sync/test_calls_during_saves.py`.

**Cost.** The save begins when the earlier one has ended.
