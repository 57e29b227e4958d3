# A pin moves to a version that has no copy

## Found by

An independent tester of the core (a model).

## How it showed

Both holders of version 2 had lost their disks, and `status` said so. `pin(2, "prod", move=True)` returned, and retention then deleted version 1, the only sound one.

## Cause

A pin asked only whether its version had once been saved. [The read-back](revert-is-acknowledged-on-a-flipped-copy.md) didn't help, since it waited for no store that was down, and both were.

## Fix

Before any read-back, the leader refuses a version that it knows to be beyond repair. For holders that are only away, [the pin waits](pin-returns-while-no-store-has-a-copy.md).

## Test

`test_a_pin_doesnt_move_to_a_version_that_is_beyond_repair` in `python/tests/faults/test_lost_versions.py`.

## Cost

One look at each extent for each pin.
