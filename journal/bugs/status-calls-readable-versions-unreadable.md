# After an election, the status named sound versions as lost

**Found by** an independent tester of other testers' leads (a model).

**How it showed.** For up to half a second after a clean restart of the leader, `status` said `unreadable` and named every version. After a
force, the guide has the operator remove the versions that it names.

**Cause.** A new leader counted every store that it hadn't heard yet as down.

**Fix.** There is a third state, *not reported*, and a health for it, `unknown`. The check fails on it, and no version is named. A store
stays in it for 8 s of a new leader's term, or until its second heartbeat: the first may have been on its way to the old leader since before
the last commit. [What the status may say](../unknown-is-not-sound.md) has the options.

**Test.** `a_new_leader_neither_counts_nor_misses_a_copy_before_its_store_has_reported`, in `crates/proto/tests/proto/restarts.rs`.

**Cost.** `health` has a fourth value. Versions that really are lost are named up to 8 s later after an election.
