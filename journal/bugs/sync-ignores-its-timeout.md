# A sync outlasted its `timeout` when vLLM hung or a rank was late

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

With `timeout=3`, TRL's sync waited for all of the 40 s for which `vllm serve` was paused. `send_weights` waited as long for a late rank, and only then raised.

## Cause

TRL's adapter made its HTTP client with no timeout, and the questions about staging had only the client's. The ranks' votes had none.

## Fix

Each send begins with a vote that only waits for the ranks to come, within the timeout. The existing votes couldn't take it: the other ranks wait in them for the commit and for vLLM, which may rightly take several timeouts in all.
A first try left the count of sends out of that vote. The late rank then joined the others' next send, and the publish was refused for its two steps.

The timeout bounds each question about staging, and each request of the client that TRL's adapter makes. A request that times out raises `Timeout`. Without a `timeout` nothing new is bounded, since a first load can take any time.

A server that runs again still handles the request that was given up on. So it may load that version, whole and under its own number, or leave an update open, which the next send takes over.

## Left as it is

A client that the caller gives keeps its own timeout for its four calls. verl's has none, nor have verl's and TRL's own requests around a sync.

## Test

`test_a_late_rank_is_given_up_on_and_the_next_send_works` and `test_staging_gives_up_on_a_paused_server` in `python/tests/stacks/test_vllm_server.py`, and `test_a_sync_gives_up_on_a_server_that_stops_in_the_load_and_is_made_again` in `test_trl.py`.

## Cost

One more vote for each call on several ranks, and no rank copies its weights before the last has come. A `timeout` that is given must now cover the server's planning, and under TRL its load.
