# `store.close()` didn't wait for the save of a copied writer

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

A job made an `async_save` through a `copy.deepcopy` of its writer, closed its store and exited. The save was missing.

## Cause

A deep copy was made like a pickle, so it connected anew, and its save belonged to a store that nobody closed.

## Fix

A deep copy keeps the caller's store.

## Test

`test_closing_a_store_waits_for_its_asynchronous_save` in `python/tests/torch_sync/test_checkpoint_saves.py`.

## Cost

None.
