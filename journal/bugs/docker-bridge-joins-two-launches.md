# Two hosts with Docker's address made two launches look like one

## Found by

An independent tester who attacked the clients' fixes (a model).

## How it showed

Two launches of one host each had one run name, `MASTER_ADDR=localhost` and one port. Both hosts had 172.17.0.1, and the
launches committed half of each.

## Cause

[Masters were compared](two-launches-commit-a-mix.md) by their addresses. A shared bridge address had been thought
harmless, since some other node would name only the real one. A launch on one host has no such node.

## Fix

A rank that is on its master's host says so, with that host's name. Two such ranks gather only if the names are equal.

## Test

`two_launches_gather_apart_though_their_masters_have_one_bridge_address` in `crates/proto/tests/proto/reopening.rs`.

## Cost

A field in the opening. Ranks that share a network but not a host name need a drawn run name, as `Publisher`'s, or no
`MASTER_ADDR` while they open.
