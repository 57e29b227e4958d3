# Requests that outlive their senders

## The problem

A kernel goes on sending a request after its process has died, and a link that heals delivers it minutes later. Three earlier fixes each guarded one request against one victim:
[an opening against an open group](bugs/dead-clients-open-fences-later-launch.md), against [an import](bugs/dead-trainers-opening-fences-an-import.md), and [a claim against a claim](claim-then-load.md).
Testers then had a dead job's `remove_model` [delete its successor's versions](bugs/dead-process-removes-its-successors-versions.md), and a dead opening [take a claimed model](bugs/dead-trainers-opening-takes-a-claimed-model.md).

## The rule

An opening, a change or a revert counts only if its sender has heard from the catalog since the last of those for that model. Every request already carries the length of the log that its sender has seen,
so the wire and the log stay as they are. A stale request gets `Again`, which only a live sender can follow. The cluster's own settings, such as drains and quotas, count as one more model.

The leader's task applies the rule, since only there are requests and proposals in one order. While a model has a group that is being sealed or an entry on its way, its other requests wait.
A rank's last receipt is treated so too, but only if it may undo a revert, a removal or a pin's move that its sender hasn't heard of.
A new leader knows nothing of who came when, so it asks for a stamp from its own term.

## Options

They were weighed by reasoning, and only the last was built.

| Option | Outcome |
|---|---|
| Compare the count of changes that each request names | Openings and commits don't raise it, and a dead caller and its successor read the same count. |
| Refuse in the catalog, when the entry is applied | Old logs would replay to another state, so it needs a feature level, and protects nobody before that. |
| The rule alone, at the voter's door | Of n callers at once, one wins each time, which is n²/2 requests. A caller that is further away than a busy one's period never wins. |
| Count commits as well | A trainer's pin would race its own next commit, and a distant operator would starve behind back-to-back syncs. |
| **The rule, with rounds** | All stale requests get `Again` together. Each sender that comes back was alive after all of them had come, so their calls overlap, and any order is legal. Later requests wait for a round, for at most 1.5 s. |

## Wrong guesses

- Checking at arrival seemed enough. But sealing a group takes seconds, and a revert waits for its holders. A seal now counts as in flight, and a revert is asked for again if the model's owner has changed meanwhile.
- Every opening was to be checked. Each rank of a checkpoint's save would then pay a round trip for rank 0's pin. An opening that carries the owner's claim while no group is open can take nothing, and is left alone.

## Cost

A process's first opening of a model that exists may be sent twice, as it already was if a group was open. A change reads the catalog just before, so it is sent twice only if another overlaps it.
A dead request delays that model's next change by up to 1.5 s. A rank closes twice in the first publish after a rollback or an election, unless it has heard from the leader since. Reads are untouched.
