# Workers that started from one pickle passed for one trainer

## Found by

A tester (a model) who didn't write [the claims](../claim-then-load.md).

## How it showed

A launcher that never claims pickles a reader and a writer, and starts a worker from that, and then its replacement. The first one woke, and saved over the second with no error. Release 0.6 had refused that save, and its test had been deleted with the old rule.

## Cause

A store without a claim has a token for models that no trainer has had, and every copy of the pickle had the same one.

## Fix

Each copy of a plain pickle draws that token anew, so only the first to save is admitted, and the others are told to claim. A trainer that saves through plain pickles must now claim even in its first run.
A claim that was made is still copied, as the guide says, and so is everything that `multiprocessing` or a fork gives to a child.

## Test

`test_workers_that_start_from_one_pickle_without_a_claim_are_not_one_trainer` in `python/tests/torch_sync/test_replaced.py`.
