# An exit aborted while a daemon thread logged

## Found by

An independent tester of clients under stress (a model).

## How it showed

A finished program died of SIGABRT, in 106 of 360 exits with a log handler that took 20 ms.

## Cause

Rust calls `logging`. At exit, Python ends a daemon thread by unwinding it when it next wants the GIL, and that can't pass the
Rust frames below the handler.

## Fix

Once the exit has begun, only the exiting thread delivers records. It first waits for the deliveries that are under way.

## Test

`test_an_exit_waits_for_a_daemon_thread_that_is_in_a_log_handler` in `python/tests/test_process.py`.

## Cost

An exit waits for such a handler, for up to 30 s.
