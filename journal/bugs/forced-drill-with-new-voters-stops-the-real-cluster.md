# A force at another address was misjudged both ways

## Found by

An independent tester of the fix for [a force on a copy](forced-copy-stops-the-real-cluster.md) (a model), twice.

## How it showed

1. A drill forced a backup behind a firewall, and added two voters. When the firewall was lifted, one of those told the real voters of the
   later era, and they stopped for good. So they did if the backup's own voter had been replaced since.
2. A real survivor was moved to another host and forced there. When the link came back, the two voters that had been given up took it for
   a copy, and went on as a second cluster. The first fix had caused this.

## Cause

The first fix ignored a later era only from a listed id at another address. A voter that the drill added is no listed id, and a survivor
that has moved is one.

## Fix

A later era bars a voter for good only if a member tells of it: a voter or store at its listed address. From anyone else it is a rumour.
A real force takes a voter away from the group, so a rumour is false while all voters answer, or while one that the stranger lists answers
here too. Otherwise the voter sends and takes no Raft message, and looks again twice a second. Nothing is saved. The rumour ends when the
missing voter returns, or a minute after it was last heard.

A force also makes the node forget the old voters' addresses. It had passed them on, and a drill's new voters could join the real cluster.

## What was tried

Leaving Raft over a rumour was dropped on paper. Two of three voters would then be suspects, and could never elect without the third.

## Test

`a_forced_copy_that_has_other_voters_by_now_stops_nobody_for_good` and
`voters_that_were_given_up_answer_nothing_once_a_survivor_that_has_moved_reaches_them`, in the voter simulation.

## Cost

A forced drill that is within reach stops the real catalog while a real voter is down. That can't be told from the second case.
A cluster's only voter is always whole, so it still believes any stranger that doesn't list it.
