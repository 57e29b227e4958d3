# Idle connections kept every client out

## Found by

The documents admitted it, and an independent tester (a model) showed it.

## How it showed

A host with no credential opened connections to the voters, past their limit on files, and sent nothing. No new client
was answered. The status page and the probes had the same fault, at 256 connections.

## Cause

A connection took its place, and its descriptor, for up to 40 s before it had proved anything.

## Fix

Such connections wait in a lobby, which has an eighth of the limit. When it is full, the address that has the most
connections in it loses its oldest. HTTP uses the same lobby.

| Option | Verdict |
|---|---|
| A shorter time for the handshake | The stranger only has to connect again sooner, and a busy client fails. |
| Stop accepting while the lobby is full | The kernel's queue fills, and drops the clients' packets with the stranger's. |
| Evict the oldest of all | A fast stranger evicts a client between its two round trips. |
| **Evict the oldest of the largest address** | Chosen. |

An evicted connection is closed by its own task, a moment later. Accepting waits once 32 are still open, or it would
outrun them and use up the descriptors after all.

## Test

`python/tests/faults/test_strangers.py`, and the lobby's unit test.

## Cost

If more clients than the lobby holds are in their handshakes at once, some must connect again. That is 4,096 with the
usual limit on files.
