# A claim returned before the last trainer's pin had moved

## Found by

A tester (a model) who didn't write [the claims](../claim-then-load.md).

## How it showed

The stores read slowly. A trainer's save to `last` had committed as version 2. Its successor claimed the model, and loaded `last`, which was still version 1.
The first save was then acknowledged, and the successor saved over it without having loaded it.

## Cause

A claim ends the owner's groups, so nothing more commits. But a commit moves its pin only when it is saved, and that needs no group. The simulation's trainers resume from the latest version, and the other tests had no save in flight.

## Fix

After its entry, `claim` asks which versions will get a pin once they are saved, and waits until each is saved or lost. That costs one more question.

| Other option | Why not |
|---|---|
| The claim ends those bids | The old trainer would be told of success for a checkpoint that never gets its id. |
| Wait for every unsaved version | A store that is away would hold up trainers that set no pin. |
| Wait in the load | Only one rank may have the claim, so the ranks' `exists()` could differ. Plain readers of the pin wouldn't wait. |

## Test

`test_a_claim_waits_for_the_pin_that_the_last_trainers_commit_has_yet_to_move` in `python/tests/faults/test_claims.py`.
