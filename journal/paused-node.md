# A reader's own node is paused

## The problem

A reader waited 5 s for a silent node on its own host, where any peer gets 1.5 s. The patience was generous on purpose. Without its node each reader pulls its own copy, and at a far site that crosses the link once more.
A node also works out plans in the task that sends a call's keepalives, so one call can be silent while the node is well.

The floor is two missed keepalives, one question and the reader's own pull.

## Options

| Option | Why, or why not |
|---|---|
| A patience of 1.5 s | A busy node would lose all its readers just when it has most to do. Not built. |
| Looking at the node's process in `/proc` | It sees neither a frozen cgroup in another namespace nor a node that swaps. Not built. |
| Racing the node with a pull of one's own | Two holds, perhaps of two versions, and two buffers for a whole read. Not built. |
| **After 0.6 s of silence, a short question on another connection, which has 1 s** | Chosen. A node that answers keeps its 5 s, and a healthy call asks nothing. |

One call that finds the silence ends all of the client's waits, so the report that `wait_applied` needs goes to the leader at once. A writer asks who its node is only once, and keeps the 5 s.

## What it costs

A node that stalls for 2 to 5 s used to be waited for. Now its reader would begin a long load again, alone. So a read that has left a silent node goes back if the node answers within 5 s, once.
In the simulation a load of 13 s, whose node stalls for 3 s near the end, takes 15 s.

## Results

These are virtual seconds of one sync, with the node paused at five moments of it.

| The reader | Undisturbed | Before | Now |
|---|---|---|---|
| Beside the stores, 2% changed | 0.29 | 5.1 | 1.7 |
| Beside the stores, whole | 0.17 | 4.8 to 5.1 | 1.4 to 1.7 |
| 20 ms away, 2% changed | 0.34 | 5.1 to 5.4 | 1.6 to 2.0 |

On real processes, in one run of `paused-node` on a busy machine, the two syncs with a paused node took 1.6 and 1.85 s, against 0.2.

## At a far site

A reader without its node knew no keepers, so its own cuts crossed the link. On real processes, killing one node of twelve made a change cross 1.38 times, of which about 0.25 was that one reader's.
A reader now fetches the table from its node in the background, at gaps that double up to 30 s. For ten minutes it asks those keepers, without its own node, before the stores.
