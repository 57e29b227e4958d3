# Finding the voters, and reaching the leader

## The problem

A process knew only the voters in its URL and the leaders that they named. After a force and four new voters, one crash
stranded every running node, with four of five voters up. And one broken link to the leader cut a client off for good,
although it could reach the other voters: its hold lapsed.

## Learning the voters

The leader's reply lists the voters whenever they have changed since the caller's stamp, so it costs nothing otherwise.
Nodes save the list. Any node that doesn't lead gives its list as a hint.

An idle client makes no calls, and every voter that it knows may be replaced meanwhile.

| Option | Why not |
|---|---|
| Ask stores once stranded | A client that has only connected knows none. |
| A long poll on the leader | A connection and keepalives for each of thousands of readers. |
| **Ask every 2 s: the host's node, or else the leader** | Chosen. Readers with a node cost the leader nothing. |

## Passing calls on

A follower that always forwards would add a hop to the calls of every client that happened to ask it first. So it names
the leader as before, and forwards only when the caller says that it can't reach that very address. The caller tries the
leader again in the background, so no call waits to find the link still broken.

| Whose role does the leader see | Why not |
|---|---|
| The follower's | A reader could publish, and an administrator couldn't remove. |
| Whatever the follower claims | Any `node` credential could act as an administrator. |
| A tunnel with the caller's own handshake | Sound, but a second transport under TLS. |
| **The role of whoever signed the request** | Chosen. One signature for each call, only on a detour. |

Passing heartbeats on made a new problem, seen on paper: a store without a link to the leader now looks alive, but the leader
can't ask it to confirm, so a cluster with two stores would never commit. The leader's questions therefore go back the way
that the store's heartbeats come.
