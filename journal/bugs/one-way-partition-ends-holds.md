# A reset lifeline was taken for a death

**Found by** an independent tester of the core (a model).

**How it showed.** A holder's host lost all that was sent to it for 80 s, or its firewall answered with resets for 45 s. Its version was
deleted, where a partition should cost nothing for an hour. A reader without a node also dropped off the list that `wait_applied` uses.

**Cause.** The leader took any end of a lifeline from the other side for the holder's death. But a kernel that hears nothing for a minute
gives up on an idle connection, and sends a reset.

**Fix.** Only an orderly close counts, which is what a kernel does with an idle connection when its process dies. After a reset or a timeout
the leader forgets the lifeline, and the holder's next renewal is told to open another. Before, a lifeline that had timed out was never
replaced, so that holder's later death went unnoticed.

**Test.** `test_a_holder_whose_connections_are_reset_keeps_its_version_and_a_dead_one_does_not` in `python/tests/faults/test_holds.py`, and
`a_lifeline_that_is_reset_shows_no_death_and_is_asked_for_again` in `crates/proto/tests/proto/holds.rs`.

**Cost.** A host that has rebooted answers with resets too, so a client without a node that dies with its host keeps its version for the
hour.
