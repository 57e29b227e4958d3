# One timeline, from `publish` to the first token

## The problem

A replica's worker was frozen for 8 s, and it answered after 9.8 s. `show` gave that version 0.07 s to publish and a wait of 0.01 s, because [the timeline](observability.md) ended at the host's node.
A follower's log had the rest. Even that called a pause 0.5 s long while running requests got no token for 13 s, since they computed their KV cache again.

## Getting the times to one place

The floor is no new message. A reader already reports once after each write, and every 2 s to its node. A rank already sends a closing receipt.

| Option | Cost | Verdict |
|---|---|---|
| A report at each of the five points | Five times the reports of a sync, and a task to wake at the start of each pause | Not built. |
| `trace` asks every replica | The one that matters doesn't answer, and a dead one never will. | Not built. |
| An engine's ranks report, and no follower | Ranks know nothing of turns, of requests that finish first, or of an engine that is down. | Used only for engines that a trainer drives. |
| **The points ride on the next report** | No message for a quick update, and one each 2 s while a slow one moves on. A report grows from about 110 to 222 bytes, and a receipt by about 50. | Chosen. |

So a stuck replica shows within 2 s, with the phase that it is stuck in. A report has the last four updates, because a quick reader may load several between two reports.

A follower has a line of its own in the same list, which `readers` and `wait_applied` leave out. That gave it the handling of deaths and of new leaders for nothing. Beside a node it sends nothing while idle. Without one it costs what a reader without a node does, a report each 2 s.
Its name is the engine's URL unless it has `--name`, since only the engine knows its default name.

The first token is seen where the engine already labels its tokens. The follower's question of each second brings its age. An idle replica's first token says nothing of the sync, so it counts as the start of serving only if requests were recomputing.

## Clocks

A reader counts from its own opening, and says how long it has been open. The node adds the time for which it has kept the report. The leader subtracts that age from the arrival, so every estimate is late by the report's transit, and never early. It keeps the earliest for each update.
One anchor for a reader's whole life would have been simpler, but two clocks that differ by 50 ppm part by 180 ms in an hour.

A commit's time is on the clock of the leader that made it. The hosts' part of the old timeline subtracted it from a later leader's clock. A leader now notes each model's last version as it starts, and gives only durations for versions up to that.

## Who counts

"95% of the replicas" needs a denominator, and the rule is: open at the commit, not on a pin, and not ended before serving. A later version counts as this one. An evaluator that stays open and never reads again thus keeps a small fleet below 95%, and is named as the cause. Leaving it out would take a guess at what it is for.

A node couldn't tell a reader that closed from one that was killed, since both hang up. A reader now sends a last report, and waits up to 0.5 s for its node to take it. Without the wait, a node that was answering the report before would fail to write, and never read the last one.

## What it costs the leader

Each reader keeps its own last updates, and a timeline is worked out when somebody asks. Nothing is done at a commit or at a tick.
These are CPU times on the leader's thread with 8,192 readers of one model and 24 versions, in a build with debug assertions on a busy machine:

| | A full row for each reader and version | One pass, with rows of 16 bytes | And at most 65,536 updates |
|---|---|---|---|
| The page of the model | 196 ms | 49 ms | 23 ms |
| `show` | 13 ms | 12 ms | 12 ms |
| A scrape | 15 ms | 19 ms | 15 ms |
| The list of readers, which the first page and a scrape already ask for | 7 ms | 8 ms | 7 ms |

I had guessed 10 ms for the first design. It walked all readers once for each version, and built a large row for each. A sync's requests wait behind such an answer, so a large fleet's page now has fewer versions.
What is left is mostly gathering and sorting the readers. Answering on another thread would need a copy of them, which costs as much.

## What was checked

Perfetto 52's own interface, with its trace processor, opened a file of eight replicas with no import error, and its queries gave the slices and their nesting. It writes a row's number after its name, so that "rank 0" read as "rank 0 6". Names now end in `#`.
Real vLLM and SGLang servers on CPUs gave their first tokens. Their model was so small that recomputing took 0 to 61 ms.
