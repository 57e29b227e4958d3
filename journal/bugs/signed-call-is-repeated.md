# A signed call to an engine could be repeated

## Found by

The developer of [the guard](../engine-token.md) (a model), by reading.

## How it showed

A follower's recorded call for version 1, sent again, took an engine back from version 2. Any engine with the same token took it too.

## Cause

A proof covered only the route and the fields.

## Fix

A proof also covers [the engine's challenge](../engine-token.md#repeated-calls) and a random number, and is good once.

## Test

`test_no_engine_takes_a_call_again` in `python/tests/test_engine_access.py`, and the trainer's calls in `python/tests/stacks/test_vllm_server.py`.

## Cost

At most one more round trip a minute for each caller. An engine needs `/dev/shm`.
