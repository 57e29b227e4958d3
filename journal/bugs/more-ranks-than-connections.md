# A group could have more ranks than the leader has connections

## Found by

An independent tester of release 0.3.0 (a model), from reading.

## How it showed

A writer group may have 65,536 ranks, and each keeps a connection to the leader. A listener took 32,768, so such a group could never open.

## Cause

The two limits were chosen apart.

## Fix

A listener takes 524,288 connections, so the limit on open files decides in practice. Those that have proved no credential stay at 4,096.
Lowering the number of ranks was the other option, which would have refused groups that work.

## Test

An assertion in `crates/node/src/reserve.rs` relates the two limits when it is compiled. No group of that size has run, since the test machines
allow a process 20,000 files.

## Cost

Holders of a credential can make a node keep more connections.
