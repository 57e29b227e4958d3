# Release 0.7 is a full stop

## The problem

Release 0.6 ran beside 0.5, at level 1 until an operator finished the upgrade. About 25 places in clients and the leader tested the level, and each chose a weaker behaviour for an old cluster.
Of that release's 475 bug files, 25 mention feature levels, and 6 of its 47 known issues needed an unfinished upgrade. A force or a restore of an old backup went back to level 1, so finishing once wasn't enough.
The data lane's messages change in 0.7 too. A rolling upgrade would need both data paths in one program.

## The rule

Release 0.7 speaks only protocol 8, and runs only at level 3. A leader whose catalog is below that logs `RaiseLevel` first, and until then answers as a voter that knows no leader.
`Catalog::apply` keeps its tests of the level, since old entries must replay with their old effect.

## The options

These were weighed on paper.

| Who raises the level | Why not, or why |
|---|---|
| The operator, as before | The time before the finish is where the bugs were. |
| Each voter, when it opens its folder | Voters stop at different entries. They would replay the same entries at different levels, and fork. |
| **The first leader, by an entry** | All voters change at the same entry. |
| **A force or a restore, in its snapshot** | Every later voter starts from that snapshot, so nothing can fork. Waiting for the leader would lose the archive's setting, for which level 1 has no stopped state. |

| When a folder gets its `level` file | Why not, or why |
|---|---|
| When 0.7 first opens it | An operator who upgrades one node, out of habit, could not take it back. |
| **When the node hears the level, and at a force** | Until a leader of 0.7 has run, nothing has changed. |

A new cluster used to have no level until all its founders had reported, and answered at level 1 meanwhile. Now it gets the leader's lowest level at once.
The catalog notes that it `is_being_founded`, so that a later release still goes on to the founders' highest. Keeping that note in the leader's memory would have lost it at an election.

A reply names the level only if it is above 3. That replaces `wants_level`, and adds no byte to a heartbeat.

## What was run

These are with the real release 0.6, and three voters on loopback.

| Case | What happened |
|---|---|
| A 0.6 command or Python client calls 0.7 | "it speaks protocol version 8 and this process speaks version 7; upgrade this process" |
| A 0.7 command calls 0.6 | The same, with "upgrade it" |
| One node is upgraded, and goes back | It runs and logs the refusals. The cluster is healthy again afterwards. |
| One of three voters is left at 0.6 | No leader. I had expected two to be enough, but a voter that has restarted must first hear from most of the others. The upgrading page says so. |
| 0.6 starts on a raised folder | It exits with 4, and says to run a later release. |
| A cluster with unsaved versions, holds and a backlog for its bucket is killed while it publishes, and the first leaders of 0.7 are killed as they take over | Every acknowledged version on disk reads right, the backlog goes up, and the next job gets the pins. After a clean stop, so do the versions in memory. |
| The Helm chart is upgraded as its page says, with stand-ins for the kubelets | The cluster is healthy at level 3, with its data. |
| The `cluster.sbatch` of 0.6 runs with 0.7 | The job works, but waits a minute for `job watch`. |

`stored_releases.rs` opens, forces and restores each stored cluster, sets a pin, and resumes a job. Release 0.6 wrote its fixture, with chains, pins, a hold and an archive.

Most of the leader's own tests had run at level 1, where no finished cluster ran. They now start at level 3.

## What it costs

One stop of every node and client, and one more entry when a cluster is founded.
