# Naming each leader's entries

## The problem

[Stamps](old-catalogs.md) named a history only where a sole voter had written it. Several voters that are restored together are a quorum
that has forgotten too. Their log passed for the lost one as soon as it was as long.

## Options

| Option | Why not |
|---|---|
| Put the term in the stamp | Restored voters use the same terms again, often with the same leader. |
| Open a branch at each election | Voters on different lines refuse each other, and a branch isn't replicated by Raft. |
| A running hash of the entries | To judge an older stamp, the leader needs the hash at every index. |
| **Each leader commits a random name before it answers** | Chosen. Judging takes one index and one name for each leader. |

The name is a command with a prefix that no stored command has, and the state machine never sees it. The last 65,536 names are kept
in the snapshot. They also judge a stamp whose branch is among the forgotten, which was believed after 256 restarts of a sole voter.

A reign begins at its leader's first entry, not at the entry with the name. Otherwise a restored leader's blank entry would still carry
the lost leader's name, and a stamp one entry past the backup would pass.

## Who stops

Refusing callers isn't enough. The stores would refuse the restored catalog, but a new client would still get its old `latest`.
So the voters must stop, and a healthy group must never stop by mistake.

| Rule | Why |
|---|---|
| Only a leader judges, and only after a read barrier that follows the stamp | A follower or a deposed leader lacks entries for good reasons. |
| Only a listed store's or voter's word counts | A store that has followed a trial of a backup must not stop the real cluster. |
| After an election that counted a restarted voter, the leader asks the stores first, for up to 1 s | Otherwise it would answer until their next heartbeat. An ordinary failover asks nobody. |
| A voter that has stopped may still follow | If a voter with the real log returns, it catches up and is free again. |

Asking the stores before the election was dropped on paper. The voters' answers and the stores' are from different moments, and a group
that had elected in between would have barred a sound voter.

Several voters [now wait for a store](a-stores-word.md), as a sole voter does. At first they didn't. A cluster whose stores come and go with its jobs must restart without them,
and with no store nothing can be committed or read anyway.

## What a node saves

It saved a group's stamp only when the line or the voters changed, so a restart forgot what it had refused. A sync for each commit would
compete with extents, and a rename without one can leave an empty file. So a new reign goes to `seen` with a sync, and later stamps of it
go to `seen.later` in place, with none. A loss of power can cost those of the last half minute.

## A wrong guess

The leader first wrote its name as soon as it was elected, and tried again at each change of openraft's metrics. openraft refuses writes
until a quorum has answered, and publishes its metrics after each refusal. The simulation's clock then never moved. The leader now waits
for its blank entry to be applied.
