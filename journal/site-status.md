# A site's lag is that of its newest version

## The problem

With several sites, an operator must see which one is behind and what its link carries. `status` listed only the hosts of each place, and the timeline mixed all hosts.

## Lag

| Option | Why not |
|---|---|
| The site's slowest reader | Asynchronous workers skip versions on purpose, and one paused worker would blame a healthy link. `reshard readers` and its alert already name such readers. The list also forgets a silent reader after 30 s, so a site that is cut off would vanish just when it matters. |
| Grouping the timeline by site | The timeline keeps 24 versions, so a long outage would vanish too. |
| The newest version that any host there has staged | Chosen. It says whether versions still arrive. |

The lag in seconds runs from the commit of the first version that the site lacks. Retention soon deletes that version, so the leader also notes when it saw the site fall behind.
The table is only a hint, and stays out of the log. The price is that a new leader doesn't know a site that was cut off before the election.

## Traffic

The stagings' reports can't give it. An owner or a keeper fetches for other hosts, outside its own staging, and the reports name sources only by a short hash.
So each node counts what it takes from far sources, by publish. A heartbeat carries a count only when it has grown, because heartbeats cross the thin link too.
A credential for some models sees only their rows, which one total for each node would not allow.

In the simulation the count is within a tenth of all that the link carried on the data lane.
