# An upgrade couldn't be finished beside many clients

## What happened

In an [independent check](../last-check.md), every process ran the next release and `status --check` passed. Yet `reshard upgrade --finish` said for 150 s that the voters didn't answer, and advised `remove-node`.
Each voter had about 50 to 65 clients. An earlier run with fewer clients had finished its upgrade, as all tests did.

## Cause

A node answers the census with a list of its clients. The leader refuses any request over 4,096 bytes unless its kind is listed as one that may be long, and this kind wasn't. A comment asked for each such kind to be listed, but a wildcard took the rest.

## Fix

The list may be long. It never enters the log, and only a node may send it. The match has no wildcard any more, so the compiler asks about each new request. We read the other kinds, and all have small bounds.
The test is `a_list_of_clients_may_be_long_and_a_name_may_not`.
On real processes, an upgrade beside 150 followers failed before the fix, and finished after it.
