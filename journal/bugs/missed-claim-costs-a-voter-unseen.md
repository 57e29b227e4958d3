# A voter that had missed a move cost a vote, unseen

## Found by

An independent tester of the rules for [copies](../one-id-one-process.md) (a model).

## How it showed

One of five voters was paused while another moved. The check passed from then on. When two others died, the three that were left elected nobody.

## Cause

The fix that made a claim outweigh the log left the paused voter with the mover's old claim. Only the mover corrected that, and only
once it had no leader. To do so it had to claim again, which takes four of five.

## Fix

While it has a leader, a voter looks each second for claims that differ from its log. It takes the listed address if the voter there has
caught up, if nothing answers for that id at the claimed one, and if it and the voters that agree meet every quorum without the mover.
No other process can then have enough claims held to run.

## What was tried

Taking the leader's word alone was dropped on paper. The leader may be the one voter that has missed a newer claim.

## Test

`a_voter_that_has_missed_a_move_costs_no_vote_later`, in the voter simulation.

## Cost

The vote is still missing for about a second after the voter is back, and up to 2 s more if the old address drops packets.
