# Races on a choked link outlast the publish

## Found by

The run of [a long queue](long-queue-silences-a-rank.md), once its ranks stayed in their group.

## How it showed

A trainer host had 27 MB of deltas for a link of 5 Mbit/s. It sent 86 MB in 137 s, and then the publish failed with "can't store two copies on different hosts". Nothing was lost.

## Cause

A late holder gets a stand-in, and a late stand-in another. Where the delay is the writer's own link, the copies only share it. And the 120 s for which a publish waits for stores count from its first round, also while bytes move.

## What is left

It is open. A rank should race no store while its own link is the cause, and only time without progress should count.
