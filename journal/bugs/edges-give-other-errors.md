# Python's errors quoted a URL's secret

## Found by

An independent tester of limits and security (a model).

## How it showed

A URL that was given as the model, the socket or a pin came back whole in the exception, and so in logs.

## Cause

Only the command hid credentials, as it printed.

## Fix

Every error hides them as it is made, in Rust and in Python, with one function. That also hides a credential which a
message has cut short. The script's other cases are in [their own entry](check-exits-6-without-a-quorum.md).

## Test

`python/tests/test_secrets.py`, and the unit test in `crates/base/src/secrets.rs`.

## Cost

Nothing.
