# The fault tests steered around a stall of three voters

## Found by

An independent reader of the history (a model), among checks that had been loosened after they failed.

## How it showed

With three voters, one that has lost its disk and another that restarts stop the catalog. The voter simulation let that happen in one seed of
eight, and then checked no progress. Chaos never lets it happen.

## Cause

The stall is needed. Call the wiped voter A, the restarted one B, and the third C. In one history A and B just stop. In another they are cut off
from C at that moment, elect a leader and commit; A then loses its disk, and B goes back to a snapshot from that moment. B and C have the
same disks and the same memories in both, so voters that go on in the first lose a commit in the second.

## Fix

The simulation now runs each seed twice, once with no steering. Its operator follows the guide: it gives the wiped voter its old id where
that is allowed, and forces a majority where it isn't. Every run must then end with all voters agreed. This found no new fault.

## What was tried

A wiped voter could take its old id by itself, now that a second process with that id is refused. The simulation's operator was made to do that
whatever the other disks' age, and 31 of 200 seeds failed, with lost commits and stale reads. [Knowing a copy](../knowing-a-copy.md) rules out an old disk that
came from a backup's files, but not a snapshot. So this would trade a stall for a loss, and only an operator knows which history it is.

B could prove that its disk is current if it had stopped cleanly and C remembered that very process as its last. That helps neither after a kill nor
after a power cut, and was not built.

A note of B's last commit in memory that outlasts the process, such as `/run`, would prove its disk current after a kill. It was dropped on paper. A current disk doesn't show that B's id has
promised nothing more: a copy of B may have taken its place, and committed with A while C was cut off. The original's note would then turn a stall into a loss.

Chaos still keeps those two faults apart. It has no operator for this case, and the recipes run it on real processes.

## Test

`random_faults_lose_nothing_and_show_nothing_stale`. The stall itself is still open, and
`test_three_voters_outlive_a_lost_disk_and_a_restart` shows it.

## Cost

That test takes twice as long.

## The other loosened checks

- The `commits` rule let a commit near a force have any second number, and compared steps by their first. A second number must now lie in a
  later band, and steps must be in order within each band.
- The test of a drained store let a removed node stay in the status. It passes with its first assertion again.

## How it ended

It was not fixed, and no rule can fix it. Going on could lose a commit, so the refusal is right. It is now a limit of the [fault model](../../docs/guarantees.md#the-fault-model), and keeps its test.

[A store's word](../a-stores-word.md) doesn't end the stall. It can disprove a log but not prove one, since stores hear of a commit after its writer does.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.
