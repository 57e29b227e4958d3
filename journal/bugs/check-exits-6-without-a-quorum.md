# The check exited with 6 without a quorum

**Found by** an independent tester of limits (a model).

**How it showed.** With two of three voters down, `status --check` exited with 6. The manual says 5 for every cluster that isn't healthy.

**Cause.** The wait for a leader ended in `Timeout`, which the command passed on.

**Fix.** With `--check`, a timeout is `Unavailable`.

**Test.** `test_it_exits_with_5_without_a_quorum` in `python/tests/faults/test_check.py`.

**Cost.** None.
