# The archive stopped on a server without conditional writes

## Found by

An independent tester of the operator's tools (a model).

## How it showed

Behind a proxy that answers 501 to `If-Match` and `If-None-Match`, release 0.5 archived, and 0.6 wrote no manifest.

## Cause

[A fix](late-manifest-brings-old-pins-back.md) had made each manifest's write conditional.

## Fix

If that write fails for any reason but a conflict, a plain one follows. [Pins](../archived-pins.md) no longer depend on the condition.
It stays because a late manifest could undo a push that has mended the version.

## Test

`a_server_without_conditional_writes_takes_versions_and_pins` in `crates/cli/tests/scenarios/archives.rs`.

## Cost

Such a server gets up to three requests in vain for each manifest.
