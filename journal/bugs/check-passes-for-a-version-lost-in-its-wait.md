# `status --check` passes for a version that was lost during its wait

**Found by** an independent tester of the core (a model).

**Symptom.** The check waited for a version, which was then removed. It exited with 0.

**Cause.** It took "no longer unsaved" for saved.

**Fix.** It asks what became of each version that it waited for. `drain` doesn't, since a lost version needs nothing of the drained store.

**Test.** `the_check_fails_if_a_version_is_lost_while_it_waits`.

**Cost.** One request for each such version.
