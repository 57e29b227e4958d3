# An engine with only its node's socket loaded no version

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

A followed vLLM or SGLang with no route to the stores stayed at 503 for every version that had a `config.json`.

## Cause

[The comparison of configs](engine-serves-a-version-with-another-config.md) read that file straight from the stores.

## Fix

It reads the file with a reader, which goes through the host's node.

## Test

`test_an_engine_there_compares_a_versions_config` in `python/tests/faults/test_socket_only.py`.

## Cost

Each rank opens a reader of one file for each version, while the engine serves.
