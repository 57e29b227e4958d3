# With its node paused, no call with a timeout under 5 s succeeded

## Found by

An independent tester of the clients (a model).

## How it showed

A worker retried with a timeout of 3 s, and got nothing for as long as the pause lasted. The stores were healthy.

## Cause

A client noted that its node was silent only when one call had waited 5 s for it.

## Fix

Keeping work between calls had mended `fetch`, and so the script passed. `get`, `hold` and opening a reader or writer
keep none, and still starved.

Now a wait for the node that is given up starts a probe in the background. While the probe gets no answer, calls go
round the node at once. Before, a silent node was left alone for 10 s and then cost the next call 5 s again.

## Tried and rejected

Adding up the time that calls have waited. A healthy wait for the next version would count too, since keepalives aren't
seen at that level.

## Test

`short_calls_go_round_a_paused_node_and_return_to_it` in `crates/cli/tests/scenarios/node_ties.rs`, and the mutant
`short-calls-learn-nothing`.

## Cost

One small request to the node after a call that timed out there.
