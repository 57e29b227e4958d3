# A pause of JAX's process 0 split a fetch

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

Three processes looped on `fetch(timeout=2)`, and process 0 was paused for 3 s. One raised `Timeout` while the others returned the version.

## Cause

A process gave up on JAX's key-value store after it had sent its last note, with which the others could pass the call.

## Fix

A process whose last note is a success waits for the store's answers without a deadline. It still proposes a timeout if another process is late, and follows the verdict that counts.

## Test

The last part of `python/tests/jax_sync/stranded.py`, which pauses process 0 just after its verdict.

## Cost

Such a call outlasts its timeout while process 0 is paused. JAX's heartbeats bound that: with process 0 stopped for good, JAX ended the other process after 105 s.
