# A replica is ready only on evidence

## The problem

A follower knew a version by its number, counted only what it had seen itself, and took an engine's silence for health. Testers found replicas that were ready with another cluster's weights, with a removed version, five versions behind, and hung.

## What the follower asks the catalog

A version that isn't listed may have been deleted by retention, removed, or never committed here. These need different answers.

| Option | Why not |
|---|---|
| Treat every unlisted version as stale | With `retain=1` each publish would start every replica's deadline. |
| Subtract numbers | They leap, and a pin's moves have none. |
| Keep the follower's count in the engine | It survives a restart, but lacks what came while no follower listened. |
| Counters of commits and moves, and a list of removals | Each load would have to store a counter and a cluster's id in the engine, and a rollout's version isn't the newest. |
| **The last 256 deleted versions with their commit times, and each pin's last 256 moves** | Chosen. One answer gives the count, the removals, the identity, and whether a pin has moved back. |

That is at most about 5 kB for a model and 2.5 kB for a pin that moves, from the second feature level on. Before that level a follower lists all models instead, and counts what it sees.
A version older than all that is remembered counts as behind if the follower [knows it to be this cluster's](bugs/pinned-followers-wait-returns-another-clusters-version.md), and otherwise as removed.

A replica with a removed version stays ready for 30 s, so that one `rm` doesn't take a fleet out. That is too short for a large rollout or a whole pull, so it is 5 minutes while a replacement is on its way and hasn't failed.

A follower asks again just before each load, and takes a failure for a no. That adds one round trip to the leader to each update. It wasn't timed.

## Silent ranks

Each HTTP process has one question to the ranks under way, and all who come meanwhile share the next. Sharing the present one would give a follower an answer from before its own load.
A follower's note counts at once in the process that took it. The status says how old the ranks' last answer is, so an engine whose steps outlast a status call can still be followed.

Ranks that are silent for 10 s lose their turn, and after 30 s the replica is unready. vLLM's core answers nothing during a load, so a load of over 10 s looks like a hang, and the next replica starts while it runs.
The processes' CPU time wouldn't tell the two apart, since a hung collective spins. Exceeding the limit costs some capacity, and keeping the turn had cost the whole fleet.

A follower counts its turn from when it *sent* the report that the leader answered. It gives the end of that to the engine on the engine's own clock, so a call that was held up is refused.
