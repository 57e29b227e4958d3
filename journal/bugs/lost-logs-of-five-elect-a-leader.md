# Five voters lost a commit to two disks that were known to be bad

**Found by** an independent tester of copies and restores (a model), by reading. The voter simulation then showed it.

**How it showed.** Three of five voters had a commit. One lost its log, and another lost its log too or was restored from a copy. With the third away, the other four elected a leader without the commit.

**Cause.** An election [allowed for every copy](../knowing-a-copy.md), but for only one of all other suspects, although a voter can tell that it has lost its log.

**Fix.** A voter that has a seat in a founded cluster and no vote marks its log as blank, until it has caught up. Elections count it as they do a copy.
Counting every empty log was tried first. It stalled a simulated group in which one founder had never received an entry.

**Test.** `a_lost_log_of_five_counts_as_a_copy_does` in `crates/raft/src/sim/restores.rs`, and the mutant `lost-log-counts-as-a-restart`.

**Cost.** With two such voters of five, an election needs all five. The log has one more record, and a voter's status one more field.
