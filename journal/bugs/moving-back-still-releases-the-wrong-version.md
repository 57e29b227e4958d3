# Moving a pin back still releases the wrong version

## Found by

An independent tester of the fixes to pins (a model).

## How it showed

"prod" was on version 6. A move to 3 timed out, and the operator moved the pin back while it still named 6. It went to 3 for some seconds, and a follower took that version. A refusal meanwhile said that the pin was on 3.

## Cause

The move back ended the earlier [claim](../claims-on-pins.md#moving-back) only after its own read-back, which was the slower one.

## Fix

No claim takes the name from a version that has a later claim. It waits, and is fulfilled only if that one fails. The refusal says "is moving to".

## Test

`a_move_back_holds_earlier_ones_back_and_ends_them_unless_it_fails` in `crates/proto/tests/proto/catalog/claims.rs`. The simulator's judge has the same rule.

## Cost

The call of a move that is held back returns as one that a later call has overtaken. If the move back then fails, the pin moves after that return.
