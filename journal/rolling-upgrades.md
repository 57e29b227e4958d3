# An upgrade is finished by an operator, after a census

[Tagged fields](tagged-wire.md) let two releases talk, and the log had a feature level. But nothing raised the level, nothing knew which release a client ran, and
two levels had never run together. All of that has to be in the *older* release, so it could not wait for the first one that needs it.

## Finding the clients

| Option | Cost | Verdict |
|---|---|---|
| The release in each kind of report: a rank's opening, a reader's report, a follower's | Three places, and a node re-encodes its readers' reports | It misses every other client, such as one that only holds a version. |
| A name and a release in each call to the leader | About 90 bytes in every call, for ever | An idle reader with a node never calls the leader. A command that has just ended would block `--finish` until it timed out. |
| **An introduction in the handshake.** Each node lists its open connections when asked. | One field for each connection | Chosen. The kernel says who lives: a dead client is gone at once, and a paused one stays. |

The leader can't call every stager, so its question rides on the answers to heartbeats. That also proves each node's release to be that of its present process.
The command took 0.5 s on 24 nodes, which is one heartbeat. A client whose node has just restarted may have no connection for 4 s, so `--finish` takes two censuses, 5 s apart.

An absent voter or store always blocks `--finish`. The rival was to log each member's last release, and to pass over one that last ran the new release. But a node that is down may be down
because somebody is taking it back. A node can still go back between the second census and the commit. It is then refused like any old node.

## Traps in the code

Reading the code found these. The test of a whole roll then found nothing more.

| Trap | Now |
|---|---|
| Only a sentence in the docs kept a new leader from logging a new command too early. | Each command names its level, and the one function that proposes checks it. The golden test fails if a command has anything that no release had, and no new level. |
| An old voter skipped an unknown field of a command or a snapshot, and went on with another catalog. | It stops, and says why. It encodes what it has read again, and counts the values if the bytes differ. By the manifest's figures in [tagged-wire](tagged-wire.md) that adds about 0.3 ms to the real job's commit. |
| A new field with a default would be written into every snapshot at once. | The golden test demands that a released sample is written back with nothing added. |
| An old store opened its extents before its first heartbeat was refused. | The folder has the level, and is checked first. |
| The habit was to raise the folder's format number when a new release opened it, which ends going back. | The rule for contributors ties new files to the level. |
| A forced majority dropped a rise of the level that was in doubt, but kept commits that followed it. | It keeps the rise. |
| A voter that carries a request around a broken link decoded it, only to choose a timeout. A later release's request would have been retried for ever. | It carries what it doesn't know. |
| A release that no longer *runs* at level 1 would have refused to *read* its own old entries. | Stored bytes are checked only against the highest level. |
| The golden samples had one byte for each opaque string, so a declaration, a profile and a fingerprint could change unseen. Labels, `node.json` of format 4, headers with a linear sum, `seen-revoked` and the signed statements had no samples. | All have samples. |

Couriers were sound already, since they pass on the bytes that the leader hashed. A carrying voter and a node do re-encode replies and reports, and so drop unknown fields. That is harmless under the rule:
before its level, a field must be one that any peer may lose.

Comparing lengths in place of counting values was the first idea for the voter. It would have stopped a voter at a later release's error code, which is read as a shorter one.

## A new cluster's level

The first draft had the first leader log its own highest level. But all voters in the URL found a cluster together, so an older founder would have been thrown out of a cluster that it had just made.
The leader now waits for each voter's first heartbeat. "New" means that the log has never named a level. Taking an empty catalog for a new one would have finished an unused cluster's upgrade by itself.

## A second release to test with

| Option | Verdict |
|---|---|
| Build the tree twice | It is the real thing, but the checks have no minutes left for it. |
| The last release's wheel | 0.4 can't talk to this release. This is the right addition from the next release on. |
| A variable that any build obeys | Users could raise a cluster to a level that doesn't exist, for good. |
| **A cargo feature that compiles a pretended release in, and a variable that chooses it** | Chosen. Tests and `cargo build --workspace` have the feature, and the wheel is checked for its absence. |

The weakness is that the "old" program has the new types, and only acts as if it didn't. `RESHARD_TEST_OLD_PROGRAM` gives the test's old nodes a build without the feature. The test passed once that way.
The pretended release changes no file of a store, and nothing in shared memory. Chaos and the simulation don't mix levels: the choice holds for a whole process, and the simulation is one process.

## What a roll costs

Five voters with stores and three more stores were each stopped for 5 s and started as the next release, and then 16 stagers together, on links of 50 Mbit/s. The clients stayed old.
A whole version took 12 to 14 s. Each run had eight syncs in each phase, and 336 reads, of which none was wrong or failed.

| Seconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Undisturbed | 0.17 | 0.17 | 0.16 |
| Voters and stores in turn: median, worst | 0.23, 0.30 | 0.21, 0.24 | 0.21, 0.28 |
| All stagers at once: median, worst | 0.20, 0.28 | 0.19, 0.30 | 0.21, 0.34 |

The goal was twice the undisturbed time, and one election. The stagers' worst sync missed it once, at 2.1 times. That is the first sync without them, when every reader goes to the stores by itself.
The leader changed twice in each run, because it was restarted first. No rule can avoid that, since its successor has yet to restart. So the guide begins with another voter.

The guide's steps were then run on five local nodes, without ssh or systemd, from a build without the feature to the pretended release. The leader changed once, and `--finish` took 6 s.
A voter was then killed and started with the old build. It exited, and no file in its folder had changed.
