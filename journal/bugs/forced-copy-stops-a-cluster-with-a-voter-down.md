# A forced copy stops a cluster that has a voter down

This bug is fixed. The last section says how.

## Found by

The developers, as the cost of the fix for [a force at another address](forced-drill-with-new-voters-stops-the-real-cluster.md).

## How it shows

One voter's backup is forced on a spare host behind a firewall, and leads there. The real voter is killed, and the other two go on. When the
firewall is lifted, they stop answering, although they are a majority.

## Cause

They hear of a later era from a stranger, and one of their voters is missing. That is just what they would see if that voter had been moved and
forced in earnest. So they wait until it returns, or until the rumour has not been heard for a minute.

## What was tried

Ignoring a later era from a listed id at another address. Voters that had really been given up then went on as a second cluster, which is
worse than a catalog that waits.

A force now [knows when it runs on a copy](../knowing-a-copy.md), but that doesn't tell a rehearsal. Let one voter die and the other two be cut off. An operator
who believes all three lost restores a backup on a spare host and forces it, and another operator does the same to rehearse. Every node sees
the same in both cases. The two must stop in the first, so they stop in the second.

If the real voter was still heard after the force, the two could count that against it. But the voters may also have been alive behind a partition during a
force in earnest, and the comparison would rest on two hosts' clocks. That was not built.

Durations would do without wall clocks: the stranger says how long it has known its era, and the two compare that with the missing voter's silence. This was dropped on paper too. A
suspended machine's clock may stand still, so two voters that wake after a real force would think that they had just heard the third, and go on as a second cluster. And the test's very steps
are also those of an operator who can reach no voter, restores a backup in earnest, and later gets to stop one of the old three. Either way a catalog that waits would become one that answers wrongly.

## What a fix would take

A force would have to say whether it is a rehearsal, and a rehearsal would take a new cluster identity, which the real nodes refuse. That
has not been tried, and doesn't help an operator who leaves it out. Until then, try a backup in a network namespace, as the guide says.

## Test

`test_a_forced_copy_within_reach_does_not_stop_two_of_three_voters` in `python/tests/faults/test_backups_apart.py` is expected to fail.

## How it ended

A forced copy [leads only once it reaches an original folder](../parked-commits.md#what-the-operator-says). Behind the firewall it waits, and tells nobody of its era. When the firewall is lifted it finds the real majority, and gives way. The test now asserts that. An image of a whole disk still passes for an original, which is a limit of the fault model.
