# A moved voter never joined a leader that had moved too

## Found by

An independent tester of the rules for [copies](../one-id-one-process.md) (a model).

## How it showed

Four of five voters moved. The last couldn't reach the leader for its first 20 s. The leader then refused it for ever, since it had
no claim from it, and the check never passed.

## Cause

A voter claims again when it finds that another counts it elsewhere. It asked only the addresses in its own log, and believed only voters
that were where that log had them. The leader was elsewhere, and sent it nothing that would bring its log up to date.

## Fix

It now asks the addresses of the newest log that has answered. While it is a suspect, it also believes any voter with a longer log.
A voter that has moved enters Raft only after it has put its claim to the voters of that newest log.

## Test

`a_voter_that_has_moved_joins_a_leader_that_has_moved_and_missed_its_claim`, in the voter simulation.

## Cost

One more round of questions when a voter has moved and its log is behind.
