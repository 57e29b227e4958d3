# A request with an adapter's earlier path gets the later version

## Found by

[An independent check](../checking-the-fleet.md) (a model).

## How it showed

An `LLM` generated with `reshard:m@1` under id 1, then with a later version and `load_inplace`, and then with `reshard:m@1` and `load_inplace`. The third answer wasn't the first.

## Cause

The front end loads a request's adapter only if it has never loaded that pair of id and path. The workers go by the id.

## Fix

`LLM` now forgets an id's earlier path. `AsyncLLM` doesn't yet: vLLM's server looks up a request's adapter some time before it submits the request, so one that races with an update would undo that update, or fail.
Over HTTP a request names no version, so only a program that calls `AsyncLLM.generate` itself is misled.

Later both got the one rule, that an id has one path. The server's race ended another way: an update changes the record that racing requests have already looked up, so they name the new version too.

## Test

`test_a_request_brings_its_adapter_and_a_wrong_one_fails_that_request_alone` for `LLM`, `test_an_async_engine_loads_an_earlier_path_again` and `test_a_served_request_that_races_with_updates_undoes_none`. All are in `python/tests/stacks/test_fleet_adapters.py`.
