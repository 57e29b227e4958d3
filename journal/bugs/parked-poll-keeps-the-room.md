# A poll's parked work kept the room from the same reader's fetch

**Found** when a scenario of cancelled reads failed once under load, with `Full`. Its reader polled version 1 with short timeouts, and fetched
the latest in between, on a stager with room for one version.

**Cause.** A polled watch keeps its loan of the node's buffer between calls, since borrowing it again may outlast a call. Polls by
number had just become watches. A poll's work gives way to another selector only once, so that two can be polled in turn. From then on it kept the room for 30 s.

**Fix.** A call that would be refused for room first drops its own reader's parked work, and tries again. It drops only what has finished: a review showed that two slow polls
could otherwise stop each other for ever. My first fix covered only
staging, and the new test still failed: the fetch had staged patches, and needed the room later, for what its overwritten arrays lacked.

Dropping every parked loan when another selector comes would save the 4 s for which the node waits for room. But it would starve two
selectors that are polled in turn, even where both fit.

**Test.** `work_that_waits_for_a_readers_next_poll_yields_its_room_to_that_readers_other_calls` in `crates/cli/tests/scenarios/budgets.rs`.
