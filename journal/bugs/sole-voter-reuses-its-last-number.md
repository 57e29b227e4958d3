# The only voter, restored from just before its last commit, gave that number again

## Found by

The documents admitted it.

## How it showed

A cluster's only voter acknowledged a commit, and died within half a second. Its folder was restored from a snapshot of the moment
before. It led again, and the next commit took the same number.

## Cause

A sole voter learns of a loss only from the stores, and they heard of a commit with their next heartbeat.

## Fix

Before a sole voter acknowledges a commit or a revert, it has one other store call it. The answer carries the new stamp. All ranks of a
commit share one such call. If no store does so within 1 s it acknowledges anyway, since the commit stands.

## What was tried

Both were dropped on paper.

- Taking a store's confirmation of an unknown publish for a sign of loss. A crash between the confirmation and the commit looks the
  same, and a sole voter must restart by itself after that.
- Sending the stamp to the store. A store takes stamps only from a leader that has checked its own, or a copy of the voter could make it
  refuse the real one.

## Test

`a_store_has_seen_each_commit_that_the_only_voter_acknowledges`, among the scenarios.

## Cost

Two round trips for each commit, in a cluster with one voter only.
