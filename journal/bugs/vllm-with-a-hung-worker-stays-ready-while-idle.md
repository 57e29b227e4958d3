# An idle vLLM with a hung worker stayed ready

## Found by

An independent tester of the engines' fixes (a model).

## How it showed

75 s after the worker was stopped, `/health` gave 200, and a request hung.

## Cause

The core remembered its workers' versions until their next update. So no probe reached a worker, and only a request or an
update could start the 30 s after which silent ranks make a replica unready.

## Fix

The core remembers them for 5 s, and then asks again.

## Test

`test_an_idle_core_answers_for_its_workers_only_for_a_while` in `python/tests/stacks/test_vllm_core.py`.

## Cost

One call to the workers every 5 s, between two steps. Its effect on throughput wasn't measured.
