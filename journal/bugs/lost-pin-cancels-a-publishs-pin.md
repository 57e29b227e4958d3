# A pin that ends in `Lost` cancels a publish's pin

## Found by

An independent tester of the core (a model), by reading. A developer (a model) reproduced it.

## How it showed

While one of two racks was away, version 2 was published with `pin="best"`. `pin(1, "best", move=True)` followed, and both copies of version 1 were then deleted. The call raised `Lost`. Version 2 was saved without its pin, so retention could delete it.

It takes a move to an older version while both are unsaved, and then the loss of that version alone.

## Cause

The catalog cancelled the pins of later versions when the move was logged, and not when it took effect.

## Fix

The [claims](../claims-on-pins.md) to one pin are kept in the order of their calls, and an earlier one ends only when a later one is fulfilled. The same mistake let a newer version that waited for a rack cancel an older one's pin, and then be lost.

The simulator's judge of pins had copied the old rule, and now has this one.

## Test

`test_a_publish_gets_its_pin_if_the_move_to_an_older_version_is_lost` in `python/tests/faults/test_keeping.py`, and `a_lost_version_takes_no_other_versions_pin_with_it` in `crates/proto/tests/proto/catalog/racks.rs`.

## Cost

The snapshots of feature level 2 change. The earlier version is kept until the move has been decided.
