# JAX's `fetch` is no lease

**Found by** an independent tester of launches and holds (a model).

**Symptom.** A JAX worker's host vanished inside `fetch`. Its hold counted for the quota, and stopped the trainer.

**Cause.** `fetch` called `stage` without `lease=True`.

**Fix.** It gives that, as does a checkpoint's load, which has a hold besides.

**Test.** `test_two_processes_publish_rows_and_fetch_blocks` reads the cluster's status in the middle of a fetch.

**Cost.** None.
