# A poll gave a removed version after its hold was released

**Found by** reading, and then shown by a tester (a model) with 32 workers and slow voters.

**How it showed.** Workers were paused with a version on its way, and an operator ended their holds and removed it. They woke while the removal was in the log. One in twenty wrote that version into its arrays in a poll that began after the removal had returned.

**Cause.** A poll [trusts for 2 s](../polls-and-removals.md) the catalog's word that its version exists. A removal waited that out only if the version was held, and took the hold for the record of that word.

**Fix.** Who gives the word remembers it. A poll's question names its version, and a removal waits until 2 s after the last such question. A new leader assumes that its predecessor has just answered one.
Having the reader judge whether its hold is alive was weighed: it would have to ask its node, which may share the hold, and would still guess.

**Cost.** One optional field in a request. A removal takes up to 2 s if its version was just polled, or the leader has just changed. A client of 0.7 doesn't send the field, and is as before.

**Test.** The scenario `a_removal_outwaits_a_poll_whose_hold_has_ended`.
