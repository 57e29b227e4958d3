# A wait passed over a paused reader that had no node

**Found by** the developers, from a tester's lead (a model).

**How it showed.** A reader without a node was paused for 40 s. It left the list of readers, so `wait_applied` without `count` returned while it had an old version.

**Cause.** Any reporter was forgotten after 40 s of silence, even with its lifeline open.

**Fix.** A reporter stays while its lifeline does. The kernel probes that connection, so it stays open for a paused process, and breaks for a host that is out of reach.
A paused reader is still forgotten 40 s after its node has died or the leader has changed, as [the guarantee](../docs/guarantees.md#7-a-wait-for-readers-counts-only-those-that-have-the-version) says of any that the leader can't hear.

**Test.** `a_paused_reader_without_a_node_is_waited_for_as_long_as_its_lifeline_is_open` in `crates/proto/tests/proto/fleets.rs`.

**Cost.** A lost host without a node holds up such waits for up to 60 s, where it was 40 s.
