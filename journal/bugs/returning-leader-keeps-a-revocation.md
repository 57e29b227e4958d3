# A force undid a revocation that a running store knew

## Found by

An independent tester of the core (a model).

## How it showed

A node that votes and stores heard of one revocation as a follower, and led a second while another voter was down. It was cut off, that other voter was forced, and its link came back with no restart.
It was then a live store that listed both. The catalog listed only the first, and the second credential worked.

## Cause

A process exchanges revocations only once for each fingerprint of the catalog's list. This node had done so for the first revocation, and learnt of the second from its own voter, with no exchange.
The forced catalog was back at the fingerprint that it had already asked about.

## Fix

It exchanges them once for each fingerprint and era. Only a force loses revocations, and each begins an era, so it no longer matters how the node learnt of one.

## Test

`test_a_store_that_led_a_revocation_brings_it_back_after_a_force_without_a_restart` in `python/tests/faults/test_revocations.py`.

## Cost

After a force, one more call from each process whose list differs from the catalog's.
