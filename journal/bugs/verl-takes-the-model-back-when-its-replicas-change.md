# A replaced verl job took its model back

**Found by** an independent tester (a model), with verl's own workers on Ray.

**How it showed.** After `add_replicas`, or at any sync with `rebuild_group`, the old job's weights became the newest version, and its successor got `Conflict`.

**Cause.** verl drops its trainer's engine at those times, and the next one connected anew, [as in TRL](trl-evaluate-after-train-takes-the-model-back.md).

**Fix.** The checkpoint engine keeps one store for its life.

**Cost.** None.

**Test.** `test_a_replaced_job_whose_replicas_change_leaves_the_model_to_its_successor` in `python/tests/stacks/test_verl.py`.
