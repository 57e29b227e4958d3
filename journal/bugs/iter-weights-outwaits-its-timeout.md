# `iter_weights` waited to be listed for longer than its timeout

## Found by

An independent tester of the readers' list (a model), as a lead.

## How it showed

In the code: if the catalog stalls just after the hold is taken, or the list is full, an engine's first `iter_weights` waits 8 s whatever its `timeout`.

## Cause

It opened its listing with the default timeout.

## Fix

It passes its own on. A `Subscriber` is listed when it is made, which takes no `timeout`, and none of its calls waits for that.

## Test

`test_iter_weights_waits_to_be_listed_no_longer_than_its_timeout` in `python/tests/torch_sync/test_listing.py`.

## Cost

As with any reader, a short `timeout` may end the wait before the voters have the engine. It is then listed in the background.
