# A woken single rank took its model back after an error that wasn't its writer's

## Found by

An independent tester of the core (a model).

## How it showed

A trainer of one rank, with no launch, had `wait_applied` inside the `try` of the guide's loop. It was paused in that wait, and replaced.
It woke with a `Timeout`, opened a writer, and committed its old weights. The two trainers then took turns, or the live one got `"launch_replaced"` and stopped.

## Cause

[The rule](../replaced-launches.md) asked whether the last writer's caller had met a failure, but a writer knows only its own errors.
That the writer was still open, and had been fenced, counted for nothing.

## Fix

The burden is the other way round. An opening continues its store's last launch unless the last writer was closed or dropped in good order:
with no failure, and not by an exception that left its `with`.

**Left open at first:** a woken trainer that closes or drops its writer with no error makes the same calls as a program that takes its turn.
We tried to tell them apart by whether the writer had heard that its group had ended. That [refused programs that take turns](programs-that-close-after-each-turn-are-refused.md),
and caught the woken trainer in only half of ten runs, so it was undone. A trainer that gives a launch has no such gap.

## Closed

[Claims](../claim-then-load.md) replaced the fix above. A store's later writers always carry its claim, however the last one ended. Programs that take turns give `launch=`.

## Test

`python/tests/test_succession.py`.

## Cost of the first fix

A program that keeps its writer open while another takes the model needs `launch=store.launch()` to take it back.
