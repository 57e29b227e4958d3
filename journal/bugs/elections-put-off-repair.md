# Each election put repair off by 20 s

## Found by

An independent tester of the record of clients' requests (a model).

## How it showed

A store died, and the leader changed every 15 s. Commits went on, and repair never began.

## Cause

A leader counted a store's silence from its own start.

## Fix

The leader tells the stores how long the dead ones have been silent, and they repeat that in their heartbeats. A new
leader counts on from there. It still gives every store 3 s to find it, and forgets the earlier silence of one that
does.

## What else was tried or weighed

An entry in the log would outlast even a restart of all nodes. But that is just when silence should count afresh, and it
would need a new command. A stale report can only make repair start early, which loses nothing.

## Test

`a_stores_silence_adds_up_over_elections` and
`a_store_that_a_new_leader_has_heard_owes_nothing_for_its_earlier_silence`, in `crates/proto/tests/proto/repairs.rs`.

## Cost

One more field in a heartbeat and in its answer. The 60 s after which repair is called overdue still start again with
each leader.
