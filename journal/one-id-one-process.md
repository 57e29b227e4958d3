# An id counts at one address

## The problem

A folder can be copied, and the copy has the same id. Operators do that to try a backup, to move a node, and by accident with a machine
image. Voters believed an id wherever they last heard it, so that a group could move to new addresses with no leader. A copy and its
original then took turns as one voter, and in a partition each side counted its own.

These had to go on working: a backup takes its seat from a silent address; any number of voters move at once; one process has two names.

## Options

| Option | Why not |
|---|---|
| Tie the folder to its machine | Moving a disk and restoring on a new host are both legitimate, and containers have no stable machine. |
| Ask the old address, and believe the newcomer if it is silent | It is silent in a partition too. This is kept as the first check, since it gives the clear error. |
| Move an id only through the log, committed by the other voters | Safe and simple, but most voters can't move at once, and one of two never can: there is no leader to write the move. |
| The same, with an exception for a group that has no leader | Worked through on paper. A leader that has only lost its quorum looks leaderless too, and the moved voter's own acknowledgement could commit its move. Each hole took another flag. |
| **A move is a claim, made in the survey that every voter runs at its start** | Chosen. |

## The rules

A starting voter already has to hear from enough others to meet every quorum without it ([voter recovery](voter-recovery.md)). That
question is now also a claim to its address.

1. A voter sends to an id at one address: the listed one, or the last that was claimed. Nothing else moves it.
2. It takes a claim unless another process answers for that id at the old address within 2 s. The claimant counts only voters that took it.
   It asks them twice, so that they all hold its claim at one moment.
3. A ballot lists the claims that its voter holds, and a candidate that has an id elsewhere counts it as a suspect. So an election that
   counts the old process includes a voter that took the claim, needs a voter to spare, and shares an honest voter with every quorum.
4. A voter without a leader looks whether others count it elsewhere. If so it leaves Raft, and must claim again as a suspect.

To Raft, the two processes are then one voter that may have forgotten, which recovery already covers.

A further rule limits what several copies can do together, which no quorum rule covers. A voter listens to an id at an unexpected
address only if it has no leader and the expected address is silent. A voter that is behind needs that to follow a leader that has moved.

## Wrong guesses

The first three were found on paper. The last two passed 16 seeds of the simulation, and failed the 19th.

- That a running voter could claim too. A leader that had lost its quorum would then count the old process again, which had adopted
  no newer vote, while the other side went on with the copy.
- That a voter which has taken a claim could simply count as a suspect itself. If the moved voter then died, the other two of three could
  never elect. The doubt must be about the id, and cost nothing when that id takes no part.
- That a candidate could be heard at any silent id's old address. openraft names a leader by term and id, so both processes could win one term.
- That answers could be gathered over time, as recovery did. Two processes started together, and each took the id from the other at one
  voter. Each had then heard from both, and a deposed leader made a quorum with the one that had adopted no newer vote.
- That a claim could be forgotten once the log listed that address. A voter's log may be behind, or catch up with a move that is older than
  the claim. Claims now last until the next, and a voter that has missed one [learns it from the others](bugs/missed-claim-costs-a-voter-unseen.md).

## The simulation

`sim::copies` runs voter 0 on two hosts, from backups of any age, in groups of 3 to 5 under load. Links break so as to put the two on
different sides. 1,000 seeds passed, with 584,189 acknowledged writes.

## Limits

- This is argued and simulated, not proved. A voter that restarts between taking a claim and logging the move forgets its doubt.
- A majority of copies that can't reach their originals is a cluster that has moved, as far as anyone can tell. If it can reach an
  original voter that is cut off from the others, that voter joins it.
