# Replicas in containers were listed as one

## Found by

A lead from a reading of the code.

## How it showed

Two replicas of several ranks had the same `HOSTNAME:PID`, as containers on a host's network can. `wait_applied` could
count only one.

## Cause

Ranks with one name and size of group are one reader.

## Fix

A group's default name ends in a random part, for vLLM and for `Subscriber`. Single readers are never merged, and keep theirs.

## Test

`test_replicas_with_one_host_name_and_process_id_are_listed_apart`, in `python/tests/stacks/test_vllm_engine.py`.

## Cost

A vLLM replica gets a new name when it is told to read another model.
