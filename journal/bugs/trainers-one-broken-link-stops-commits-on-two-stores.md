# With two stores, a trainer's one broken link stops its commits

## Open

**Found by** a tester (a model).

**How it showed.** A trainer's host lost its link to one of two stores. It reached the other, and the two reached each other. The publish failed after two minutes with "can't store two copies", and `status` named no problem. A third store hides it, by standing in.

**Cause.** A rank sends each copy itself (`crates/transfer/src/put`), so it must reach two stores.

**Proposed fix.** Have the store that the rank reaches pass the copy on, as a hand-over does.

**Test.** `test_a_trainer_that_reaches_one_of_two_stores_commits` in `python/tests/faults/test_open_bugs.py` is expected to fail. It passes with the link whole.
