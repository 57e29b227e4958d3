# The death of a tunnel deleted a live reader's version

## Found by

An independent tester of the core (a model).

## How it showed

A reader without a node held a version through a TCP forwarder, such as `ssh -L` or a sidecar. The forwarder was killed, and was back 45 s later. The version had been deleted.

## Cause

The leader takes the end of a [lifeline](../lapsed-holds.md#silence-is-not-death) for its holder's death, and a proxy's kernel ends it in the same way. The list of readers had the same mistake.

## Fix

A lifeline's name has its holder's own port, and a voter refuses one that comes from another port. So a process behind a proxy has none, and its death is a silence.
A process that ends cleanly now waits until the leader knows that its readers have closed, as it did for holds.

| Option | Why not |
|---|---|
| Compare the addresses too | Every container behind NAT would lose its lifeline, though NAT closes nothing. Linux's NAT keeps the port where it can. |
| Send a byte of urgent data, which proxies drop | Some firewalls and sandboxed kernels drop it too, and it must be read before the end of the stream is. |

A proxy that calls from its client's own port, on purpose or by a chance of about 1 in 28,000, still passes for the holder.

## Test

`test_the_death_of_a_tunnel_is_not_that_of_its_reader` in `python/tests/faults/test_holds.py`.
The exiting reader's clock runs 50 times slower. On a real clock the test could fail on a stall of 2.5 s, and passed three times of three with the wait at exit removed. Now that fails three of three.

## Cost

A process that is killed behind a proxy, or behind a NAT that changes ports, keeps its holds and its place in the list for the hour, or until `release`. That is so for a reader without a node, and
for a node that is killed with its readers. Such a process tries for a lifeline again every few seconds. While the catalog has no leader, closing a store that had a reader without a node takes 2.5 s.
