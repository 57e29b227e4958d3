# A pin that ends in `Lost` cancels a publish's pin

## Found by

An independent tester of the core (a model), by reading. A developer (a model) reproduced it.

## How it showed

While one of two racks was away, version 2 was published with `pin="best"`. `pin(1, "best", move=True)` followed, and both copies of version 1 were then deleted. The call raised `Lost`. Version 2 was saved without its pin, so retention could delete it.

It takes a move to an older version while both are unsaved, and then the loss of that version alone.

## Cause

`Saving::promise_pin` cancels the pins of later versions when the move is logged, and not when it takes effect.

## Fix

Open. The catalog must keep the promises of one pin in the order of their calls, and drop an earlier one only when a later one is fulfilled. That changes the replay and the snapshots of feature level 2, and has not been tried.

The client could wait for the saving before it logs the move. But a pin that times out would then [let its version go](pin-lets-its-version-be-deleted-while-it-waits.md) again.

After such a `Lost`, pin the version that should have the name.

## Test

`test_a_publish_gets_its_pin_if_the_move_to_an_older_version_is_lost` in `python/tests/faults/test_keeping.py`, which is expected to fail.

## Cost

None.
