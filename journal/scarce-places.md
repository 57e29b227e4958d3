# Places on a store's link, and a node's descriptors

Two old faults had stopped showing with their first inputs, though nothing had been done about their causes. A test aimed at each cause showed both again.

## A paused trainer

A store let eight extents in at a time, whoever sent them. A paused trainer kept all eight for the 10 s that a store bears silence, and its next eight were let
in after them. Its host's own store let it in without limit, so there it could take all the memory instead.

| Option | Verdict |
|---|---|
| Take a place away from a transfer that stalls | Needs a threshold between slow and stopped, and still costs the others that long for each round. |
| **Eight places for each writer group** | The order only matters within a group, so that its extents finish one after another. |
| **A group's arriving bytes take at most half of the memory that the others leave** | Any number of paused groups leaves some, and a group alone has half, which by default is an eighth of the machine. |

A group is always let in with one extent. So a store with memory for less than two still makes the second group wait.

## A leader with no descriptors

Each hold by a node takes a connection. Enough of them on the leader's host used up its descriptors, while its connections to the other voters lived on.

| Option | Verdict |
|---|---|
| Step down | The crowd may be on every voter's host, and the store's files can't be opened either. |
| Count the connections | Misses files and outgoing connections, and a limit that is lowered later. |
| **Judge each connection by the number of its descriptor** | The kernel gives out the lowest free one, so that number says how many are in use, for one system call. |

Those who can best do without the node are turned away first: its own host's clients, then other hosts' transfers, then calls to the catalog. Voters and stores never are.
