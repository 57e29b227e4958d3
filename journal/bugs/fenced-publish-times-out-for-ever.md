# A publish just after a fence raised `Timeout` for ever

**Found by** an independent tester of the core (a model).

**How it showed.** A group ended just after a commit, and the rank heard of the end first. It published again at once. Each wait for that commit raised `Timeout` immediately, so a trainer that waited again never stopped. It took about 200 fences with 5% packet loss.

**Cause.** The session sent the commit's outcome, and only then dropped its inbox. A job that came in between was dropped with no outcome. So was one that came to an inbox which was being replaced after a skip.

**Fix.** The inbox closes before that outcome is sent. A job that is dropped before it has begun gets the group's `Conflict`, on any path (`Unbegun`, in `crates/client/src/writer/session.rs`).

**Test.** `a_publish_that_its_session_never_begins_gets_a_conflict` in `crates/cli/tests/scenarios/writers.rs`. It drops a job at a takeover, since no test can order the race with a fence.

**Cost.** None.
