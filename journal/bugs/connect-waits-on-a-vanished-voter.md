# `connect` timed out beside a voter that had come up

## Found by

A developer (a model), while writing a test of a force.

## How it showed

A forced voter was starting, and the lost voters' hosts dropped all packets. `connect` failed after its whole 120 s.

## Cause

It tried each address once. The survivor refused at once, and the others took all the time.

## Fix

An address that has failed is tried again every 0.2 s, until all have failed.

## Test

`test_a_client_connects_to_a_voter_that_starts_while_another_has_vanished`.

## Cost

None.
