# A poll on a host that had been suspended applied a removed version

**Found by** a tester (a model), with a shim that stopped the monotonic clock.

**How it showed.** Version 2 was staged between two polls, and the machine was suspended for 10 s. The first poll after it woke wrote version 2, 8 s after its removal had returned.

**Cause.** A poll [trusts an answer for 2 s](../polls-and-removals.md), by a clock that stands still in a suspension.

**Fix.** Each call looks whether the wall clock has gained on that clock since the last. If so, no earlier answer counts. A wall clock that is set forward costs one question, and one that is set back costs nothing.

**Cost.** Two readings of a clock for each call. A machine that is frozen with all its clocks still can't tell until its wall clock is set.

**Test.** `a_poll_trusts_no_answer_from_before_its_machine_was_suspended`.
