# A pin returns with both copies in one rack

## Found by

An independent tester of the core (a model).

## How it showed

One of two racks was lost, and repair put both copies of a saved version in the other. A `pin` of that version returned at once, where `revert` waited. The manual says that both wait.

## Cause

A version's racks were looked at only when it was saved or reverted to, and not in a pin's read-back.

## Fix

The call [waits for the copies to be in different racks](../claims-on-pins.md#stores-that-are-down). The name is set or moved before that, so a rollback works during the outage.

## Test

`test_a_pin_is_set_at_once_and_returns_once_its_copies_are_in_two_racks` in `python/tests/faults/test_pin_moves.py`.

## Cost

While that rack is away, `pin` ends in `Timeout` with the pin set.
