# A wait passes over a paused reader that nobody can speak for

This is open in part.

**Found by** the developers, from a tester's lead (a model).

**How it shows.** A paused reader leaves the list of readers, so `wait_applied` without `count` returns while it has an old version. That happens 40 s after its node has died,
or, if it has no node, 40 s after a change of leader. At first a pause of 40 s was enough for a reader without a node.

**Cause.** The leader forgets a reporter after 40 s of silence, unless its lifeline is open. A node's reports name no lifeline, and a paused process can't open one to a new leader.

**What is fixed.** A reporter stays while its lifeline does. The kernel probes that connection, so it stays open for a paused process, and breaks for a host that is out of reach.

**Why the rest is open.** In both cases the leader gets exactly the same messages, none, as if the reader's host had been lost. So no rule of the leader's can keep the one and drop the other.
None of these was built:

| Option | Why not |
|---|---|
| Keep a silent reporter for an hour, like a holder | Each lost host would then fail every wait for all readers for an hour, where they are promised to go on after 40 s. No command removes a reader. |
| Each reader keeps a lifeline to every voter, and the voters tell the leader which are open | This should work, unless all voters restart during the pause. It takes a connection for each reader and voter, where there is now one for each host, and a new exchange between voters. |
| The node gives its readers its lifeline, as [for holds](bug-paused-reader-whose-node-dies.md) | It covers only a node's death, under one leader, until the node is back. A running reader would also keep its dead neighbours listed. |

A wait with `count` is never wrong.

**Test.** `test_a_wait_for_all_readers_does_not_pass_over_a_paused_one` in `python/tests/faults/test_paused_readers.py` is expected to fail. What is fixed is checked by
`a_paused_reader_without_a_node_is_waited_for_as_long_as_its_lifeline_is_open` in `crates/proto/tests/proto/fleets.rs`.

**Cost.** A lost host without a node holds up such waits for up to 60 s, where it was 40 s.
