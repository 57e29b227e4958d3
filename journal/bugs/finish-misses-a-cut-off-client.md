# `upgrade --finish` misses a client that is cut off

## Found by

The documents admitted it.

## How it showed

A client of the old release held a version, and was cut off while the nodes restarted. `--finish` raised the level, at which that client is refused.

## Cause

Clients are known only by their connections.

## Fix

In part. A silent hold that never expires is now an obstacle, as an absent store is.

Other clients that are cut off can't be told from those that have ended. Counting silent leases would keep a fleet of preemptible hosts from ever finishing. So would a list of all clients in the log, which
the old release couldn't replicate either. Such a client gets a refusal that names the cause, and no wrong answer.

## Test

`a_silent_hold_is_an_obstacle_unless_it_expires`, and the expected failure `test_an_idle_client_that_was_paused_over_a_restart_is_listed`.

## Cost

A dead holder's hold must be released before `--finish`.

## In 0.7

That release is [a full stop](../the-full-stop.md), and `--finish` has no level to raise. The limit applies only to a later rolling upgrade, so it has moved from the known issues to the upgrading page.
