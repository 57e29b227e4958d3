# A proxy of the engine's own user passed its guard

## Found by

The developer of [the guard](../engine-token.md) (a model), by reading.

## How it showed

A caller with no token named a model through a proxy that added no forwarding header, and vLLM obeyed.

## Cause

The guard took the owner of the connection for the caller.

## Fix

Every guarded call needs the token or a proof. Nothing tells a proxy's connection from `curl`'s.

## Test

`test_a_proxy_of_the_engines_own_user_lends_its_callers_no_token_and_repeats_no_call` in `python/tests/stacks/test_vllm_server.py`.

## Cost

Calls by hand need a header, on the engine's host too.
