# An extent has a list of sources

An extent had exactly two holders, as arrays in the manifest, in `Located`, in repair and in routes. A third copy and a stand-in for an absent holder both need more,
and a reader at another site must know where each one is. The stored format was changing anyway.

| Option for the list in memory | Why not, or why |
|---|---|
| `Vec` | An allocation for each extent of each version: tens of millions in a full catalog. |
| `SmallVec` of two | No limit and no allocation, but `Placed` stops being `Copy`, which the leader and the checkers rely on throughout. |
| **An inline list of up to four** | Three copies and a stand-in. A `Placed` grows from 40 bytes to 64 in memory. It is encoded as a plain list, so a later feature level can raise the limit. |

A place is kept with the store and not with the extent, so moving a machine is one entry. It is sent once in a manifest, and left out where it has no names.

"On different hosts" became two rules. A commit needs every pair apart. A move needs only the *new* holder apart from the rest: asking that of the whole list would leave
three holders on one host with no move that is allowed.

Writers still make two copies, and placement ignores racks. The leader, repair, levelling and routes take three or four, and a test commits and repairs three.

A version also has a state: committed, saved or lost. The leader still confirms before it commits, so each is saved at once, and there is no command that changes the state.
Such a command must come with the rules for retention and pins that depend on it.
