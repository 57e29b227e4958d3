# The status said that every version could be read when one couldn't

**Found by** an independent tester of the record of requests (a model).

**How it showed.** Both stores of a version were killed. For 3 s the health was `degraded`, with two copies of every extent.

**Cause.** The leader counted copies first, and asked the stores afterwards. A store that didn't answer became a problem, but its copies
stayed counted.

**Fix.** If a store doesn't answer, the copies are counted again without it. An extent that has no other copy is *not reported* until the
store has been silent for 3 s, and the health is `unknown` meanwhile.

**What didn't work.** Calling such a version unreadable at once was the first plan. But a store that is only starved misses one question
too, and operators remove the versions that are named.

**Test.** `test_a_version_is_unreadable_once_both_its_stores_are_dead_and_unknown_while_one_starts` in `python/tests/faults/test_check.py`, and
`a_copy_counts_only_if_the_process_that_listed_it_has_answered` in `crates/proto/tests/proto/restarts.rs`.

**Cost.** One more walk over the extents, only when a store doesn't answer.
