# What the status may say

Operators destroy disks when `status --check` passes, and remove the versions that `status` names. So it must be right both ways, and
seven bugs came from its having only two answers for a copy. Before a leader knew, it had to guess, and it guessed *sound* in some places
and *lost* in others.

| Option | Verdict |
|---|---|
| A copy that no inventory lists is lacking | Each election would start repairs, and name every version as lost. |
| `status` waits until every store has reported | It would hang for seconds just when a store is down, and so would the metrics. |
| Fetch every store's inventory for each status | Exact, but it costs the extents of the cluster for each scrape, and is a second way for inventories to reach the leader. |
| **A third state, and evidence that belongs to one process** | Repair acts on *lacks*, and the check and all freeing on *serves*. Between them is *not reported*. |

A copy now counts if its store's present process has listed or confirmed it to this leader, and that same process answers a question after
the status was asked for. A version is named only if neither holder may still report it.

The leader's state machine has no sockets, so the question is put by the node around it. Asking first and counting afterwards looked
simpler, but the node can't know whom to ask, and a dead host would cost each status 1.5 s. So the leader counts, the node asks the
members that it calls alive, and only if one fails does the leader count again.

What the check can't know: damage that no read or scrub has met, and anything that happens after it has answered.
