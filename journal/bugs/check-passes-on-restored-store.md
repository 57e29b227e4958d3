# The check passed while a restored store lacked the newest versions

**Found by** an independent tester of release 0.3.0 (a model).

**How it showed.** A store was restored from a backup that was seconds old, within 1.5 s of two commits. The check passed while those had
one copy, and the next lost disk took them.

**Cause.** Inventories trail commits, so for 1.5 s the leader believed a holder's confirmation over its inventory. It didn't ask which
process had confirmed.

**Fix.** A confirmation counts only if it was asked for after the leader first heard the store's present process. The fixed 1.5 s was wrong
in the other direction too: with heartbeats 2 s late, a sound new version was called unreadable. A confirmation now counts until the store
has sent two later heartbeats, of which the second must have been made after it.

**Test.** `what_a_stores_last_process_confirmed_does_not_count_for_the_next` and
`a_commit_is_not_missed_because_its_stores_heartbeats_are_late`, in `crates/proto/tests/proto/restarts.rs`. The simulation's drill
`restore_a_fresh_backup` has the whole sequence.

**Cost.** None.
