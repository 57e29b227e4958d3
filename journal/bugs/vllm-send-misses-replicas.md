# A send returned though replicas lacked its version

## Found by

An independent tester (a model).

## How it showed

Behind a balancer, `send_weights` returned while one of two replicas had old weights, at times under the new number. With `--data-parallel-size 2`,
the trainer heard only the first engine's answers about staging and loading.

## Cause

The trainer took an address for one engine. A balancer sends each call of an update to any replica. vLLM's front end asks all its engines, and returns the first's answer.

## Fix

The front end returns all engines' answers to our questions. Each engine has a random identity, and a trainer [refuses an address](../vllm-core.md#several-replicas-behind-one-address) that gives several.

## Test

`test_an_address_that_reaches_several_replicas_is_refused`, in `python/tests/stacks/test_vllm_server.py`.
`test_every_engine_takes_a_version_and_forgets_the_images_it_has_seen`, in `python/tests/stacks/test_vllm_data_parallel.py`.
