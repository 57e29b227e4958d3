# A dead process's removal deleted its successor's saved versions

**Found by** a tester (a model).

**How it showed.** A job cleared its model at its start, was cut off within that call, and was killed. Its successor claimed the model and saved three versions. When the link healed, all three went, and the trainer was fenced.

**Cause.** Only openings and claims were guarded against a sender that has died. A fence, a pin's move, a setting and a revert had the same fault.

**Fix.** [One rule for all of them](../late-requests.md), which replaces the check of openings.

**Cost.** A change that overlaps another of its model is sent twice.

**Test.** The scenarios `no_change_that_was_sent_before_a_successor_began_is_made` and `a_caller_that_is_always_behind_a_busy_one_gets_its_turn`.
