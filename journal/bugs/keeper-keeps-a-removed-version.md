# A keeper keeps a removed version

**Found by** an independent tester of reads (a model).

**Symptom.** A far host still kept 16 MiB of a removed version after 30 s, though the next version was dense.

**Cause.** A keeper took every version below the newest for one that the newest rests on.

**Fix.** The leader names the deleted publishes whose next version has no delta, and the keeper drops those.

**Test.** `a_keeper_is_told_of_a_removed_version_on_which_the_next_does_not_rest`.

**Cost.** An optional field in the answer to a heartbeat.
