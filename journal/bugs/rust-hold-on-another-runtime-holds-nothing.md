# A store whose runtime had ended gave holds that held nothing

## Found by

An independent tester of the clients (a model).

## How it showed

A Rust program connected inside one Tokio runtime, dropped it, and took a hold on another. It got `Ok`, and the version
was deleted.

## Cause

Background tasks go to the runtime of `connect`. One that has shut down drops them without a word, and the hold's
connection with them.

## Fix

Holding, reading and opening a writer first ask whether that runtime still takes tasks, and otherwise fail with an error
that says to connect again. The crate's documentation had named the wrong runtime. A hold ends with that runtime, and a
later read of it now says so.

## Tried and rejected

Moving to the caller's runtime. The pooled connections, the renewals and the watch on the voters belong to the old one,
and any that was missed would fail in silence again. A runtime of the library's own would take transfers off the threads
that the caller has sized.

## Test

`a_store_whose_runtime_has_ended_gives_no_hold` in `crates/cli/tests/scenarios/node_ties.rs`, and the mutant
`hold-on-an-ended-runtime`.

## Cost

One empty task for each such call.
