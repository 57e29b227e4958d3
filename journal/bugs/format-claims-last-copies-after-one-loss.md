# `format` asks for `--lose-data` just after an election

**Found by** an independent tester of earlier fixes (a model).

**Symptom.** The leader's host lost its disk, and a script formatted the new one at once. That was refused for the "last copies", though every version had another copy.

**Cause.** A new leader has no inventories, and `last_copies` took a holder that had yet to report for one without a copy.

**Fix.** That count and the leader's trial of a new store now share one test, `may_have`. The trial still admits the store only after the other holders have spoken.

**Test.** `a_holder_that_a_new_leader_has_yet_to_hear_leaves_no_other_with_last_copies`.

**Cost.** Just after an election, a true refusal comes from the leader, in the node's log, and not from the command.
