# A paused reader lost its version when its node died

## Found by

The developers, while they worked out [what ends a hold](../lapsed-holds.md#silence-is-not-death).

## How it showed

A reader held a version through its host's node, and was paused. The node was killed, or restarted. After 30 s the hold ended, and
retention deleted the version, although the reader was alive.

## Cause

Three signs were taken for the end of a hold, and none said anything of a paused reader: the node's lifeline closed; the node's next process
left the hold out of its renewals; or another reader that shared the hold took it over, and then finished with it.

## Fix

The kernel knows whether a paused process lives, so the node gives each reader a *claim*: descriptors that it keeps with the hold.

- One is the node's lifeline, which therefore closes only when the node and all readers with a claim are gone. After a change of leader the node
  names its new lifeline only once no claim has an older one.
- The other is a locked file in `SOCKET.holds`, named after the hold. The node's next process renews the holds whose files are still locked.
- A hold ends early only if both the holder that took it and the last to renew it have given it up.

A TCP socket can be connected anew, so it would be a container's way into the host's network. A reader in another network namespace gets
no lifeline, and its node then names none. That replaces the request by which a reader said that it had no route.

## Tried and rejected

| Option | Why not |
|---|---|
| No node names a lifeline | A job that is killed in mid-read keeps its version for an hour. It also does nothing for a restart. |
| Each reader keeps a lifeline of its own | A connection and a renewal for each reader, where there is one for each host. And a new leader knows nothing of a reader that was paused before it was elected, so each restart of a leader's node would leave its holds for an hour. |
| Byte locks in one file | No file would be made for each hold, but a reader could list the ids of other models' holds. |

## Test

`a_paused_reader_keeps_its_version_when_its_node_dies_or_stops` and `a_paused_reader_keeps_its_version_when_its_node_restarts_under_a_new_leader` in
`crates/cli/tests/scenarios/readers.rs`, `a_reader_that_has_taken_a_hold_over_does_not_end_it_for_the_others_that_share_it` in
`crates/proto/tests/proto/holds.rs`, `python/tests/faults/test_paused_readers.py`, and `test_its_node_gives_it_no_way_into_the_hosts_network`.
The simulation's judge no longer excuses a node's death, but its default seeds miss this fault, so the mutant `restarted-node-forgets-claims` is caught by the scenario.

## Cost

Each hold through a node makes one empty file and passes two descriptors. A node that never comes back leaves its holds for the hour if it had a
reader in another network namespace, if Linux is older than 5.14, or if the leader changes. Until its last reader has let go, it keeps all the holds that it
had at its death. The socket's folder must outlast a restart of the node, as it already had to for containers.
