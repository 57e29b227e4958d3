# A trainer that loaded in another process saved over its successor

**Found by** a tester (a model). The guide had it as a limit.

**How it showed.** Rank 1 loaded step 10 and broadcast it, while rank 0 was paused before its claim. A successor saved step 20. Rank 0 woke, claimed, and saved step 11, and `last` moved to it.

**Cause.** A process that had noted no load counted as having claimed in time.

**Fix.** A claim notes the newest version that it finds. A save is refused unless the newest that any of its ranks has found is accounted for by one of them: by a load under its claim, or by `CheckpointWriter(after=)`.
A reader that was pickled under the claim counts as a load, since a pool's task can't report back, and can only load later than the claim.

Comparing `latest` at the load with `latest` at the claim was our first idea. It passes a load of `last` while a newer commit has yet to move that pin.

**Cost.** One more read in `claim`. A program that loads only in other processes, or starts afresh over checkpoints without looking at them, must give `after=`.

**Test.** `test_a_claim_vouches_only_for_a_state_that_takes_account_of_the_newest_version`.
