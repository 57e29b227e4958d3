# Two launches with one run name committed half of each

## Found by

The documents admitted it, and an independent tester (a model) wrote a script that showed it.

## How it showed

A job was submitted twice. One node of each launch was slow to start, and the other two formed a group at the same step.

## Cause

With a static rendezvous on several nodes, torchrun's run id is `none` in every launch, and nothing else was compared.

## Fix

Two launches that run at once can't share a master's address and port, so ranks gather only if theirs may be the same.
That also holds under other launchers, if `RANK` and `WORLD_SIZE` show that the launch is the group.

Each node may spell the master differently: `localhost` on the master, a name on one node, and an address on another. So
a rank sends hashes of the name and of all its addresses, with its own host's in the place of loopback. It joins waiting
ranks only if it shares one with *each* of them. Sharing one with any would not do, since two masters often have the
same address on a container bridge.

[A later fix](master-with-two-addresses-never-opens.md) widened the master's names, and exempted drawn run names.

## Tried and rejected

| Option | Why not |
|---|---|
| Compare the text of `MASTER_ADDR` | Jobs whose master says `localhost` would never open. |
| Compare only the port | Two submissions usually have the default port, on different hosts. |
| Draw a name in torchrun's own store | Each rank would import torch and speak to it, and one store serves all attempts of an elastic job. |

## Test

`test_launches_with_different_masters_commit_no_mix` in `python/tests/faults/test_launches.py`,
`two_launches_with_one_run_name_gather_apart_however_each_node_spells_their_masters` in
`crates/proto/tests/proto/reopening.rs`, and the mutant `launches-share-a-rendezvous`.

## Cost

A name lookup when a writer opens, a field in the opening, and the dependency `if-addrs`. A master behind NAT that calls
itself `localhost` no longer gathers with its nodes.
