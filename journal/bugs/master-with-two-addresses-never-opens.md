# A group never opened if its master had two addresses

## Found by

An independent tester who attacked the clients' fixes (a model).

## How it showed

The master's torchrun named it by one network's address, and the other node by another's. `Publisher()` timed out. [The
fix for two launches](two-launches-commit-a-mix.md) had caused it.

## Cause

The master added its other addresses only if its own name for itself was loopback.

## Fix

It adds them whenever the name is any of its own. A run name that `Publisher` or a checkpoint has drawn is safe as it
is, so their masters are no longer compared at all. A timeout now names `MASTER_ADDR`.

## Test

`test_launches_with_different_masters_commit_no_mix` and
`test_ranks_that_drew_their_run_name_gather_whatever_their_masters` in `python/tests/faults/test_launches.py`.

## Cost

Nodes other than the master must still mean one of its addresses, if the user gives the run's name.
