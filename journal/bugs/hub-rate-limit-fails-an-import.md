# An import gave up within the Hub's rate limit

## Found by

An independent tester of the outside systems that reshard relies on (a model).

## How it showed

A mock throttled for 70 s, and the import failed after 35.

## Cause

The 429's headers were never read.

## Fix

A request waits as long as `RateLimit` or `Retry-After` says, up to five minutes an attempt.

## Test

`a_request_is_not_repeated_before_the_rate_limit_ends` in `crates/cli/tests/remote/hub.rs`.

## Cost

None.
